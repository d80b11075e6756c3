#!/usr/bin/env bash
# The part of `./squall selftest` that is not Java.
set -euo pipefail
cd "$(dirname "$0")/.."

tools/lint.sh
if python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))' 2>/dev/null; then
  PYTHONPATH=$PWD/clients/python/src:$PWD/deploy python3 -m unittest discover clients/python/tests
  if [[ $OSTYPE == linux* ]]; then
    python3 -m unittest discover --start-directory audit/tests --top-level-directory .
  fi
else
  echo "Skipping the Python client's tests and the audit, which need Python 3.10 or later." >&2
fi
if [[ $OSTYPE == linux* ]]; then
  tools/test-release.sh
fi
