#!/bin/sh
# With the release's cluster gone, gets its JUnit report again from each of the files that
# release.sh left in this folder. The arguments are for `squall up`, such as --port 7500.
set -eu
tests=$(cat sweep.txt)

squall status "$tests" --from tests.jsonl.gz
squall results "$tests" --from tests.jsonl.gz --format junit | cmp - report.xml

squall up --dir restored --restore cluster.backup --server-count 1 --workers 0 "$@"
trap 'squall down --dir restored' EXIT
squall wait "$tests" --cluster restored
squall results "$tests" --cluster restored --format junit | cmp - report.xml
echo "The export and the restored cluster both give the same report."
