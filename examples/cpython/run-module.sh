#!/bin/sh
# Runs one module of the suite on a build, and keeps its whole log in $LOGS. It exits with 77 if the
# module skips itself.
status=0
"$BUILD" -m test --verbose --junit-xml cases.xml "$1" >log 2>&1 || status=$?
mkdir -p "$LOGS" && cp log "$LOGS/$1.$SQUALL_EPOCH" && mv "$LOGS/$1.$SQUALL_EPOCH" "$LOGS/$1" || exit
tail -n 40 log
if grep -q "^$1 skipped --" log; then
  exit 77
fi
exit $status
