#!/usr/bin/env bash
# Every check, in parts that run side by side where there are cores for it. `./squall selftest`
# runs this. Name parts to run only those: tools/selftest.sh lint examples
set -euo pipefail
cd "$(dirname "$0")/.."

# The longest come first.
PARTS=(java examples python dashboard audit manual release monitoring lint)
CORES_FOR_A_PART=4
# Otherwise files would come and go in the folders that the release part is packing.
export PYTHONDONTWRITEBYTECODE=1

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
at_once=$(((cores + CORES_FOR_A_PART - 1) / CORES_FOR_A_PART))

on_linux() {
  if [[ $OSTYPE == linux* ]]; then
    "$@"
  else
    echo "Skipping this part, which needs Linux." >&2
  fi
}

unittest() {
  if python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))' 2>/dev/null; then
    PYTHONPATH=$PWD/clients/python/src:$PWD/clients/python/tests:$PWD/deploy:$PWD/examples/firmware \
      python3 -m unittest discover "$@"
  else
    echo "Skipping this part, which needs Python 3.10 or later." >&2
  fi
}

run_part() {
  case $1 in
    java) ./squall selftest --threads "$at_once" ;;
    examples | manual | monitoring) on_linux unittest tools/tests --pattern "test_$1.py" ;;
    python) unittest clients/python/tests ;;
    audit) on_linux unittest audit/tests --top-level-directory . ;;
    dashboard) tools/web/test.sh ;;
    release) on_linux tools/test-release.sh ;;
    lint) tools/lint.sh ;;
    *) echo "There is no such part. Choose from: ${PARTS[*]}." >&2 && return 2 ;;
  esac
}

# Marks each line with the part's name, and adds its verdict to the file $2.
report_part() {
  local line verdict=passed
  run_part "$1" 2>&1 </dev/null | while IFS= read -r line; do
    printf '%-10s | %s\n' "$1" "$line"
  done || verdict=FAILED
  printf '%-10s %s in %d s\n' "$1" "$verdict" "$SECONDS" >>"$2"
  [[ $verdict == passed ]]
}

if [[ ${1:-} == --part ]]; then
  report_part "$3" "$2"
else
  (($#)) || set -- "${PARTS[@]}"
  verdicts=$(mktemp)
  trap 'echo; cat "$verdicts"; rm "$verdicts"' EXIT
  printf '%s\n' "$@" | xargs -n 1 -P "$at_once" tools/selftest.sh --part "$verdicts" || exit 1
fi
