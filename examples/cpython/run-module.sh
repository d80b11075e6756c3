#!/bin/sh
# Runs one module of the suite, and keeps its whole log. It exits with 77 if the module skips itself.
status=0
"$STORE/python" -m test --verbose "$1" >log 2>&1 || status=$?
cp log "$STORE/logs/$1.$SQUALL_EPOCH" && mv "$STORE/logs/$1.$SQUALL_EPOCH" "$STORE/logs/$1" || exit
tail -n 40 log
if grep -q "^$1 skipped --" log; then
  exit 77
fi
exit $status
