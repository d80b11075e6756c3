#!/bin/sh
# Counts the test cases in one module's log, for the report and as this job's result.
set -eu
cases=$(awk '/^Ran [0-9]+ tests? in/ { sum += $2 } END { print sum + 0 }' "$STORE/logs/$1")
echo "$cases" >"$STORE/counts/$1"
echo "{\"cases\": $cases}" >"$SQUALL_RESULT"
