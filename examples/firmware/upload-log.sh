#!/bin/sh
# The finally script: it runs after every attempt, however that ended.
set -eu

# A job may run twice at once, on a machine that was given up and on its successor.
url=$LAB/logs/$SQUALL_JOB_ID/$SQUALL_EPOCH
curl -fsS -T "$SQUALL_OUTPUT" "$url"
printf '{"log": "%s"}' "$url" >"$SQUALL_RESULT"
