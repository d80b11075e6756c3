#!/usr/bin/env bash
# bin/squall in a release archive: runs Squall on the Java runtime that came with it.
set -euo pipefail

squall_script=$(readlink -f "${BASH_SOURCE[0]}")
# shellcheck source=tools/launch.sh
source "${squall_script%/bin/*}/lib/launch.sh"
root=${squall_script%/bin/*}
jdk=$root/runtime
launch "$squall_script" "$root" "$@"
