#!/usr/bin/env bash
# The part of `./squall selftest` that is not Java.
set -euo pipefail
cd "$(dirname "$0")/.."

tools/lint.sh
tools/web/test.sh
if python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))' 2>/dev/null; then
  PYTHONPATH=$PWD/clients/python/src:$PWD/deploy python3 -m unittest discover clients/python/tests
  if [[ $OSTYPE == linux* ]]; then
    python3 -m unittest discover --start-directory audit/tests --top-level-directory .
    PYTHONPATH=$PWD/clients/python/src:$PWD/clients/python/tests:$PWD/examples/firmware \
      python3 -m unittest discover tools/tests
  fi
else
  echo "Skipping the tests of the Python client, the examples and the audit, which need Python 3.10 or later." >&2
fi
if [[ $OSTYPE == linux* ]]; then
  tools/test-release.sh
fi
