#!/usr/bin/env bash
# bin/squall in a release archive: runs Squall on the Java runtime that came with it.
set -euo pipefail

launcher=$(readlink -f "${BASH_SOURCE[0]}")
root=${launcher%/bin/*}
# shellcheck source=tools/launch.sh
source "$root/lib/launch.sh"
jdk=$root/runtime
launch "$launcher" "$root" "$@"
