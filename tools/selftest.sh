#!/usr/bin/env bash
# Every check. `./squall selftest` runs this. Name parts to run only those: tools/selftest.sh lint examples
# The name `merge` stands for the parts that a merge must pass. `--list` prints every piece.
#
# Large parts are split into pieces, such as one module's tests. The pieces of all parts run side by
# side, each on cores of its own. tools/schedule.txt says how many, and in which order.
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD
# shellcheck source=tools/skip.sh
source tools/skip.sh
# shellcheck source=tools/launch.sh
source tools/launch.sh
# shellcheck source=tools/maven.sh
source tools/maven.sh

PARTS=(java smoke faults conformance examples python cpython dashboard audit manual tools release
  kubernetes sign-in monitoring lint selftest issues)
MERGE_PARTS=(java smoke lint issues)
# Otherwise files would come and go in the folders that the release part is packing.
export PYTHONDONTWRITEBYTECODE=1

on_linux() {
  if [[ $OSTYPE == linux* ]]; then
    "$@"
  else
    skip "this part, which needs Linux"
  fi
}

has_python() {
  python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))' 2>/dev/null
}

with_python() {
  if has_python; then
    PYTHONPATH=$PWD:$PWD/clients/python/src:$PWD/clients/python/tests:$PWD/deploy:$PWD/examples/firmware \
      "$@"
  else
    skip "this part, which needs Python 3.10 or later"
  fi
}

python_module() {
  with_python python3 -m "$@"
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

# Runs the file $1 of the tests of the image and the chart.
kubernetes_tests() {
  local program
  for program in etcd kube-apiserver kube-controller-manager kube-scheduler kubectl helm openssl skopeo umoci nft; do
    command -v "$program" >/dev/null || skip "this part, which needs $program" || return
  done
  [[ $1 != test_pods.py ]] || ((EUID == 0)) || skip "the pods, which need root" || return
  unittest tools/tests/kubernetes --pattern "$1"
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

# Compiles all that the Java pieces need, so that none of them writes what another reads. It also
# runs one test, since Mavens that download the same files at once can spoil them.
compile_tests() {
  find_jdk
  ./squall --version >/dev/null && maven --quiet --threads 1C package -Dtest=VersionTest >&2
}

# Runs the execution $2 of module $1's tests, in a JVM for every two cores.
java_tests() {
  [[ -d $1/src/main/java/squall/$1 ]] || { echo "pom.xml finds a module by its package, squall.$1." && return 1; }
  find_jdk
  # The phase `compile` does nothing here, but without it Maven would not find the other modules.
  maven --offline --projects "$1" --also-make "-Dtested=$1" -DforkCount=0.5C \
    compile "org.apache.maven.plugins:maven-surefire-plugin:test@$2" \
    -Dmaven.main.skip -Dmaven.resources.skip -Dprotobuf.skip
}

file_names() {
  printf '%s\n' "${@##*/}"
}

# Prints the pieces of part $1, or one empty line if it runs whole.
pieces_of() {
  local folder
  case $1 in
    java)
      echo lint
      for folder in */src/test/java; do echo "${folder%%/*}"; done
      ;;
    faults) on_linux python_module faults --list ;;
    conformance) file_names audit/conformance/test_*.py ;;
    python) file_names clients/python/tests/test_*.py ;;
    kubernetes) file_names tools/tests/kubernetes/test_*.py ;;
    audit) file_names audit/tests/test_*.py ;;
    *) echo ;;
  esac
}

# Runs the piece $2 of part $1.
run_piece() {
  case $1 in
    java)
      if [[ $2 == lint ]]; then
        find_jdk && maven --quiet --non-recursive validate -Dformat=check -Dlint=.
      else
        java_tests "$2" default-test
      fi
      ;;
    smoke) java_tests cli alone ;;
    examples) tool_tests examples curl ;;
    cpython) with_cpython_tests tool_tests cpython ;;
    selftest) tool_tests selftest ;;
    issues) unittest tools/tests --pattern test_known_issues.py ;;
    tools) tool_tests tools snakemake ;;
    manual) tool_tests manual curl jq ;;
    monitoring) tool_tests monitoring promtool ;;
    python) unittest clients/python/tests --pattern "$2" ;;
    audit) on_linux unittest audit/tests --top-level-directory . --pattern "$2" ;;
    conformance) on_linux python_module unittest "audit/conformance/$2" ;;
    faults) python_module faults --exact "$2" ;;
    dashboard) tools/web/test.sh ;;
    sign-in) on_linux with_python tools/web/test.sh sign-in ;;
    release) on_linux tools/test-release.sh ;;
    kubernetes) on_linux kubernetes_tests "$2" ;;
    lint) tools/lint.sh ;;
  esac
}

# Marks each line with the name $1, and copies it to the file $2. Sets `tests` and `skipped` to the
# numbers of tests that unittest, Maven, Node.js or faults/ say that they ran and skipped.
mark_lines() {
  local line
  local ran='^Ran ([0-9]+) test|Tests run: ([0-9]+), .*Skipped: [0-9]+$|^ℹ tests ([0-9]+)'
  local left_out='^OK \(skipped=([0-9]+)|Tests run: .*, Skipped: ([0-9]+)$'
  tests=0 skipped=0
  while IFS= read -r line || [[ $line ]]; do
    printf '%-11s | %s\n' "$1" "$line"
    printf '%s\n' "$line" >&3
    [[ ! $line =~ $ran ]] || tests=$((tests + ${BASH_REMATCH[1]:-0} + ${BASH_REMATCH[2]:-0} + ${BASH_REMATCH[3]:-0}))
    [[ ! $line =~ $left_out ]] || skipped=$((skipped + ${BASH_REMATCH[1]:-0} + ${BASH_REMATCH[2]:-0}))
  done 3>"$2"
}

# Runs the piece $3 of part $2. In the folder $1 it leaves its output, and a line in the part's file.
report_piece() {
  local output=$1/$2-${3:-}.log label=$2${3:+ $3} status=0 tests skipped
  [[ $2 != faults ]] || label=$2 # Its lines name the test.
  run_piece "$2" "${3:-}" 2>&1 </dev/null | {
    mark_lines "$label" "$output"
    echo "$tests $skipped" >"$output.counts"
  } || status=$?
  read -r tests skipped <"$output.counts"
  echo "$status $SECONDS $tests $skipped ${3:-}" >>"$1/$2"
  ((status == 0))
}

# Runs the pieces that its input names.
run_pieces() {
  if [[ $OSTYPE == linux* ]] && has_python; then
    python3 -m driver.schedule tools/selftest.sh --piece "$results"
  else
    xargs -L 1 -P $((($(getconf _NPROCESSORS_ONLN) + 3) / 4)) tools/selftest.sh --piece "$results"
  fi
}

# Calls $1 with the name and the output of each piece that failed.
for_each_failure() {
  local part status piece
  for part in "${parts[@]}"; do
    while read -r status _ _ _ piece; do
      if ((status != 0 && status != SKIPPED)) && [[ -f $results/$part-$piece.log ]]; then
        "$1" "$part${piece:+ $piece}" "$results/$part-$piece.log"
      fi
    done <"$results/$part"
  done
}

# The other pieces' lines have buried it.
repeat_the_end() {
  printf '\nFAILED: %s\n' "$1"
  tail -n 40 "$2"
}

name_the_tests() {
  awk -v piece="$1" -f tools/failed-tests.awk "$2"
}

# Prints the verdict on part $1, which has $2 pieces. Adds it to `passed`, `failed` or `incomplete`.
judge_part() {
  local status seconds tests skipped ended=0 failures=0 skips=0 longest=0 ran=0 left_out=0 verdict
  while read -r status seconds tests skipped _; do
    ended=$((ended + 1)) ran=$((ran + tests)) left_out=$((left_out + skipped))
    longest=$((seconds > longest ? seconds : longest))
    failures=$((failures + (status != 0 && status != SKIPPED))) skips=$((skips + (status == SKIPPED)))
  done <"$results/$1"
  if ((failures || ended != $2)); then
    verdict=FAILED failed+=" $1"
  elif ((skips)) && [[ ${CI:-} == true ]]; then
    verdict="FAILED, as CI may skip nothing" failed+=" $1"
  elif ((skips)); then
    verdict="SKIPPED, in whole or in part" incomplete+=" $1"
  else
    verdict=passed passed+=" $1"
  fi
  ((ran == 0)) || verdict+=", $ran tests"
  ((left_out == 0)) || verdict+=" of which $left_out skipped"
  (($2 == 1)) || verdict+=", $2 pieces, the longest"
  printf '%-11s %s in %d s\n' "$1" "$verdict" "$longest"
  all_tests=$((all_tests + ran - left_out))
}

if [[ ${1:-} == --piece ]]; then
  report_piece "${@:2}"
  exit
fi

if [[ ${1:-} == --list ]]; then
  for part in "${PARTS[@]}"; do
    pieces_of "$part" | while read -r piece; do echo "$part${piece:+ $piece}"; done
  done
  exit
fi

parts=()
(($#)) || set -- "${PARTS[@]}"
for name; do
  [[ $name == merge ]] && named=("${MERGE_PARTS[@]}") || named=("$name")
  for part in "${named[@]}"; do
    if [[ " ${PARTS[*]} " != *" $part "* ]]; then
      echo "There is no part $part. Choose from: ${PARTS[*]} merge." >&2
      exit 2
    fi
    [[ " ${parts[*]:-} " == *" $part "* ]] || parts+=("$part")
  done
done
if [[ " ${parts[*]} " =~ \ (java|smoke)\  ]] && ! compile_tests; then
  echo "FAILED: the tests could not be built."
  exit 1
fi

results=$(mktemp -d)
trap 'rm -rf "$results"' EXIT
counts=() queue=()
for part in "${parts[@]}"; do
  : >"$results/$part"
  if pieces=$(pieces_of "$part"); then
    before=${#queue[@]}
    while read -r piece; do queue+=("$part${piece:+ $piece}"); done <<<"$pieces"
    counts+=($((${#queue[@]} - before)))
  else
    echo "$? 0 0 0" >"$results/$part"
    counts+=(1)
  fi
done
# A piece that ends without a result fails its part, so this status adds nothing.
((${#queue[@]} == 0)) || printf '%s\n' "${queue[@]}" | run_pieces || true

for_each_failure repeat_the_end
echo
passed="" failed="" incomplete="" all_tests=0
for i in "${!parts[@]}"; do judge_part "${parts[i]}" "${counts[i]}"; done
echo
if [[ $failed ]]; then
  # Last, since a CI may keep only the end of the output.
  for_each_failure name_the_tests
  echo "FAILED after $SECONDS s:$failed.${passed:+ Passed:$passed.}"
  exit 1
fi
echo "Passed $all_tests tests in $SECONDS s:${passed:- no whole part}.${incomplete:+ Skipped, in whole or in part:$incomplete.}"
