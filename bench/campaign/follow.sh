#!/usr/bin/env bash
# One harness submits 5,000 jobs a second for 30 s and follows their results, as does
# `squall results --follow`. After 10 s the harness's server is killed or frozen.
# Usage: follow.sh PORT java|python KILL|STOP [--tls]
# shellcheck source=bench/campaign/common.sh
source "$(dirname "$0")/common.sh" "$1"
language=$2 signal=$3 rate=5000 seconds=30

start_cluster "${@:4}"
program Machines 6 1000 &
squall submit --array 1-200000 --wait -- warm-up >/dev/null 2>&1 || true

"$launcher" results --queue harness --follow >"$scratch/followed" &
if [[ $language == java ]]; then
  exec 3< <(program Harness harness "$rate" $seconds)
else
  exec 3< <(python3 "$here/harness.py" harness "$rate" $seconds)
fi
read -r _ <&3
sleep 10
signal_first_server "$signal"
cat <&3
sleep 1
echo "results --follow, a second later: $(wc -l <"$scratch/followed") lines," \
  "$(cut -d, -f1 "$scratch/followed" | sort -u | wc -l) different jobs"
