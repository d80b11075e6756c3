#!/usr/bin/env bash
# Every check, in parts that run side by side where there are cores for it. `./squall selftest`
# runs this. Name parts to run only those: tools/selftest.sh lint examples
# The part `merge` runs only when named: it is the share of the others that a merge must pass.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=tools/skip.sh
source tools/skip.sh

# The longest come first.
PARTS=(java examples python cpython dashboard audit manual tools release monitoring lint selftest issues)
# These judge time, so each has all the cores, and shares them out among its tests.
LAST_PARTS=(faults conformance)
CORES_FOR_A_PART=4
# Otherwise files would come and go in the folders that the release part is packing.
export PYTHONDONTWRITEBYTECODE=1

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
at_once=$(((cores + CORES_FOR_A_PART - 1) / CORES_FOR_A_PART))

on_linux() {
  if [[ $OSTYPE == linux* ]]; then
    "$@"
  else
    skip "this part, which needs Linux"
  fi
}

with_python() {
  if python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))' 2>/dev/null; then
    PYTHONPATH=$PWD:$PWD/clients/python/src:$PWD/clients/python/tests:$PWD/deploy:$PWD/examples/firmware \
      "$@"
  else
    skip "this part, which needs Python 3.10 or later"
  fi
}

python_module() {
  with_python python3 -m "$@"
}

conformance() {
  printf '%s\n' audit/conformance/test_*.py | xargs -n 1 -P "$at_once" python3 -m unittest
}

unittest() {
  python_module unittest discover "$@"
}

# Runs the tests of part $1, of which some need the programs that follow.
tool_tests() {
  local program
  on_linux unittest tools/tests --pattern "test_$1.py" || return
  for program in "${@:2}"; do
    command -v "$program" >/dev/null || skip "the tests that need $program" || return
  done
}

# Runs a command with $PYTHON set to one that has CPython's own tests.
with_cpython_tests() {
  local python
  for python in python3 /usr/bin/python3; do
    if "$python" -c 'import test.test_long' 2>/dev/null; then
      PYTHON=$python "$@"
      return
    fi
  done
  skip "this part, which needs CPython's test suite"
}

run_part() {
  case $1 in
    java) tools/lint-java.sh && ./squall selftest --threads "$at_once" ;;
    merge) tools/lint.sh && tools/lint-java.sh && ./squall selftest --threads "$at_once" '-Dsurefire.excludes=squall/cli/**' ;;
    examples) tool_tests examples curl ;;
    cpython) with_cpython_tests tool_tests cpython ;;
    selftest) tool_tests selftest ;;
    issues) unittest tools/tests --pattern test_known_issues.py ;;
    tools) tool_tests tools snakemake ;;
    manual) tool_tests manual curl jq ;;
    monitoring) tool_tests monitoring promtool ;;
    python) unittest clients/python/tests ;;
    audit) on_linux unittest audit/tests --top-level-directory . ;;
    conformance) on_linux with_python conformance ;;
    faults) on_linux python_module faults ;;
    dashboard) tools/web/test.sh ;;
    release) on_linux tools/test-release.sh ;;
    lint) tools/lint.sh ;;
    *) echo "There is no such part. Choose from: ${PARTS[*]} ${LAST_PARTS[*]} merge." >&2 && return 2 ;;
  esac
}

# Marks each line with the name $1, and notes in the file $2 how many tests skipped themselves.
mark_lines() {
  local line python='^OK \(skipped=([0-9]+)' maven='Tests run: .*, Skipped: ([1-9][0-9]*)$'
  while IFS= read -r line; do
    printf '%-10s | %s\n' "$1" "$line"
    if [[ $line =~ $python || $line =~ $maven ]]; then
      printf '%-10s %d of its tests skipped\n' "$1" "${BASH_REMATCH[1]}" >>"$2"
    fi
  done
}

# Runs part $1, and adds its verdict to the file $2.
report_part() {
  local status=0 verdict=FAILED
  run_part "$1" 2>&1 </dev/null | mark_lines "$1" "$2" || status=$?
  if ((status == 0)); then
    verdict=passed
  elif ((status == SKIPPED)) && [[ ${CI:-} == true ]]; then
    verdict="FAILED, as CI may skip nothing,"
  elif ((status == SKIPPED)); then
    verdict="SKIPPED, in whole or in part,"
  fi
  printf '%-10s %s in %d s\n' "$1" "$verdict" "$SECONDS" >>"$2"
  [[ $verdict != FAILED* ]]
}

if [[ ${1:-} == --part ]]; then
  report_part "$3" "$2"
else
  (($#)) || set -- "${PARTS[@]}" "${LAST_PARTS[@]}"
  verdicts=$(mktemp)
  trap 'echo; cat "$verdicts"; rm "$verdicts"' EXIT
  status=0 together=() last=()
  for part; do
    if [[ " ${LAST_PARTS[*]} " == *" $part "* ]]; then
      last+=("$part")
    else
      together+=("$part")
    fi
  done
  if ((${#together[@]})); then
    printf '%s\n' "${together[@]}" | xargs -n 1 -P "$at_once" tools/selftest.sh --part "$verdicts" || status=1
  fi
  if ((${#last[@]})); then
    printf '%s\n' "${last[@]}" | xargs -n 1 tools/selftest.sh --part "$verdicts" || status=1
  fi
  exit "$status"
fi
