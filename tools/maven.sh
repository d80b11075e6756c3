# shellcheck shell=bash disable=SC2154
# Sourced by whatever builds, once `root` names the checkout and `find_jdk` has set `jdk`.

require_maven() {
  if ! command -v mvn >/dev/null; then
    echo "squall: building needs Maven. Install it, for example with 'sudo apt install maven'." >&2
    exit 2
  fi
}

maven() {
  # The optimising compiler would cost a build more than it saves.
  local options=(-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=256m
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
  require_maven
  (cd "$root" && JAVA_HOME=$jdk MAVEN_OPTS="${options[*]} ${MAVEN_OPTS:-}" mvn "$@" </dev/null)
}
