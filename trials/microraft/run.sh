#!/bin/bash
# Usage: run.sh small|big. Needs JDK 25 as JAVA_HOME; "big" needs 12 GB of disk.
cd "$(dirname "$0")"
j() { timeout 130 "$JAVA_HOME/bin/java" -Xmx2g -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED \
  -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp 'target/classes:target/dependency/*' "$@"; }
if [ "$1" = big ]; then
  j trial.Big data seed
  j trial.Big data cut &
  for mode in hold backfill; do j trial.Big data $mode; rm -rf data/$mode?; done
  wait; rm -rf data
else
  for mode in plain backfill; do
    for c in away away-transfer old empty old-transfer; do j trial.Small $c $mode & sleep 1; done
  done
  for f in ASYNC_NAIVE ASYNC_FOLLOWER_HOLDS ASYNC_BOTH_HOLD; do j trial.Small flush $f & sleep 1; done
  for mode in plain backfill; do
    for c in away-snapshot away-snapshot-restart; do
      for every in 50000 1000000; do j trial.Small $c $mode $every & sleep 2; done
    done
  done
  for every in 50000 1000000; do j trial.Small empty-cuts plain $every & sleep 1; done
  j trial.Small force plain &
  j trial.Even
  wait
fi
