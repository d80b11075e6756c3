# shellcheck shell=bash
# Sourced by the simulation's commands. Builds if need be, and sets `root`, `jdk`, `classpath`
# and `tests`, which is what the tests that catch planted bugs add to that.

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
# shellcheck source=tools/launch.sh
source "$root/tools/launch.sh"
find_jdk

built=$root/simulation/target/built
if [[ -d $root/simulation/lib ]]; then # A folder that simulation/pack made.
  classpath=$(printf '%s:' "$root"/simulation/lib/*)
  classpath=${classpath%:}
  tests=$(printf '%s:' "$root"/simulation/test-lib/*)
  tests=${tests%:}
else
  if [[ ! -f $built || -n $(find "$root"/*/src -newer "$built" -print -quit) ]]; then
    echo "Building, which takes a minute or so..." >&2
    # shellcheck source=tools/maven.sh
    source "$root/tools/maven.sh"
    maven --quiet --threads 1C --projects simulation --also-make package -DskipTests >&2
    touch "$built"
  fi
  classpath=$root/simulation/target/classes:$(<"$root/simulation/target/classpath")
  tests=$(printf '%s:' "$root"/{core,replication,server,worker,simulation}/target/test-classes)
  tests+=$(<"$root/simulation/target/test-classpath")
fi

# $1 is a main class of the simulation, and the rest are its arguments.
start() {
  exec "$jdk/bin/java" -XX:+UseParallelGC -Xms1g -XX:+UseCompactObjectHeaders \
    -XX:+IgnoreUnrecognizedVMOptions -XX:+UseTransparentHugePages \
    --sun-misc-unsafe-memory-access=allow \
    "-Dsquall.checkout=$root" "-Dsquall.tests=$tests" \
    -cp "$classpath" "squall.simulation.$1" "${@:2}"
}
