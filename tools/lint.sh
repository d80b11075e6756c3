#!/usr/bin/env bash
# Checks the shell and Python code with each of shellcheck, ruff and mypy that is installed.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=tools/skip.sh
source tools/skip.sh
status=0

sources() {
  find . \( -name '.?*' -o -name target -o -name dist -o -name build -o -name node_modules \) \
    -prune -o -name "$1" -print
}

if_installed() {
  if command -v "$1" >/dev/null; then
    "$@"
  else
    skip "$1, which is not installed" || status=$?
  fi
}

mapfile -t scripts < <(sources '*.sh')
mapfile -t programs < <(sources '*.py')
if_installed shellcheck --external-sources squall .ci/run "${scripts[@]}"
if_installed ruff format --check "${programs[@]}"
if_installed ruff check "${programs[@]}"
if_installed mypy --strict "${programs[@]}"
exit "$status"
