#!/bin/sh
# Builds, tests, compares, post-processes, reports and gates, and then keeps the record. It needs
# `squall` on the PATH, an admin's token for the backup, and in $STORE a folder that all workers share.
set -eu
# --file ships a file under its own name if its path is absolute.
here=$(cd "$(dirname "$0")" && pwd)
PYTHON=$("${PYTHON:-python3}" -c 'import sys; print(sys.executable)')
export PYTHON

submit() {
  squall submit --queue cpython --env STORE "$@"
}

suite() {
  submit "$@" --each "$here/modules.csv" --report junit:cases.xml --skip-on 77 --timeout 5m \
    --file "$here/run-module.sh" -- ./run-module.sh '{module}'
}

build=$(submit --name build --env PYTHON --file "$here/build.sh" --file "$here/modules.csv" \
  -- ./build.sh)
baseline=$(suite --name baseline --env "BUILD=$PYTHON" --env "LOGS=$STORE/baseline")
tests=$(suite --name tests --after "$build" --env "BUILD=$STORE/python" --env "LOGS=$STORE/logs")
counts=$(submit --name counts --after-each "$tests" --each "$here/modules.csv" \
  --file "$here/count-cases.sh" -- ./count-cases.sh '{module}')

squall wait "$baseline" || true
squall wait "$tests" || squall failures "$tests"
if ! squall compare "$baseline" "$tests" --cases >changes.txt; then
  # A waiver covers a whole module, so give none if any other case has changed for the worse.
  if grep -E -- '-> (failed|skipped|cancelled|absent)' changes.txt |
    grep -v '\.test_correctly_rounded_true_division '; then
    exit 1
  fi
  squall waive "$tests" --where module=test_long \
    --reason 'It prints integers of over 640 digits, which this build forbids.'
  squall compare "$baseline" "$tests" --cases
  # The failure cancelled that module's count, and only that one.
  squall wait "$tests" && squall rerun "$counts" --state cancelled
fi
report=$(submit --name report --after "$tests" --after "$counts" --file "$here/report.sh" \
  -- ./report.sh)

verdict=0
squall wait "$report" || verdict=$?
squall logs "$report" >report.txt
squall results "$tests" --format junit >report.xml
squall export "$tests" --out tests.jsonl.gz
squall cluster backup --out cluster.backup
echo "$tests" >sweep.txt
exit $verdict
