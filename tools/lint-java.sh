#!/usr/bin/env bash
# Checks the Java sources' format, and runs Error Prone and NullAway on them.
# Name files or folders to lint only those: tools/lint-java.sh core/src/main
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
# shellcheck source=tools/launch.sh
source "$root/tools/launch.sh"
# shellcheck source=tools/maven.sh
source "$root/tools/maven.sh"
find_jdk

paths=$(IFS=, && echo "${*:-.}")
# Always `package`: Maven compiles everything again when it changes between jars and folders of classes.
maven --quiet --threads 1C package -DskipTests
maven --quiet --non-recursive validate -Dformat=check "-Dlint=$paths"
