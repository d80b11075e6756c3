#!/bin/sh
# Builds, tests, post-processes, reports and gates, and then keeps the record. It needs `squall` on
# the PATH, an admin's token for the backup, and in $STORE a folder that all workers share.
set -eu
here=$(dirname "$0")
PYTHON=$("${PYTHON:-python3}" -c 'import sys; print(sys.executable)')
export PYTHON

submit() {
  squall submit --queue cpython --env STORE "$@"
}

build=$(submit --name build --env PYTHON --file "$here/build.sh" --file "$here/modules.csv" \
  -- ./build.sh)
tests=$(submit --name tests --after "$build" --each "$here/modules.csv" --skip-on 77 --timeout 5m \
  --file "$here/run-module.sh" -- ./run-module.sh '{module}')
counts=$(submit --name counts --after-each "$tests" --each "$here/modules.csv" \
  --file "$here/count-cases.sh" -- ./count-cases.sh '{module}')

if ! squall wait "$tests"; then
  squall failures "$tests"
  squall waive "$tests" --where module=test_long \
    --reason 'It prints integers of over 640 digits, which this build forbids.'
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
