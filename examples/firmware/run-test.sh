#!/bin/sh
# One test. Usage: run-test.sh TEST FIRMWARE STEPS
set -eu

step=$(cat "$SQUALL_CHECKPOINT" 2>/dev/null || echo 0)
echo "starting at step $step"

# 75 is the code that campaign.sh names in --retry-on: the test is not to blame.
curl -fsS -H "Licence-Key: $LICENCE_KEY" "$LAB/licence" || exit 75

while [ "$step" -lt "$3" ]; do
  "$SQUALL_SETUP_DIR/simulator.sh" "$1" "$2" "$step"
  step=$((step + 1))
  echo "$step" >"$SQUALL_CHECKPOINT.new"
  mv "$SQUALL_CHECKPOINT.new" "$SQUALL_CHECKPOINT"
done
