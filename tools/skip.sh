# How a check tells the selftest that it could not run. Source this file.
# shellcheck shell=bash
SKIPPED=77

skip() {
  echo "Skipping $1." >&2
  return "$SKIPPED"
}
