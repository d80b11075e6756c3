# shellcheck shell=bash
# Finds a JDK and starts Squall on it. Sourced by ./squall. It runs before every command, so the
# usual path starts no other process.

# Bash would hand on the launcher's value of any variable that the user exported under the same
# name. So theirs are kept here, before any is set, for `exec_with_users_variables`.
squall_users_variables=()
for squall_name in arguments build classpath extra flags jdk launcher like root state; do
  [[ -z ${!squall_name+set} ]] || squall_users_variables+=("$squall_name=${!squall_name}")
done

exec_with_users_variables() {
  ((${#squall_users_variables[@]} == 0)) || local -x "${squall_users_variables[@]}"
  exec "$@"
}

is_jdk_25() {
  local line
  [[ -x $1/bin/javac && -r $1/release ]] || return 1
  while read -r line; do
    [[ $line == JAVA_VERSION=\"25[.\"]* ]] && return 0
  done <"$1/release"
  return 1
}

# Sets `jdk`.
find_jdk() {
  for jdk in "${SQUALL_JAVA_HOME:-}" "${JAVA_HOME:-}" /usr/lib/jvm/*25* /usr/lib64/jvm/*25* \
    /usr/java/*25* /opt/*jdk*25* /opt/java/* "${HOME:-}"/.sdkman/candidates/java/25* \
    "${HOME:-}"/.jdks/*25* {"${HOME:-}",}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    is_jdk_25 "$jdk" && return
  done
  jdk=$(readlink -f "$(command -v javac)" || true)
  jdk=${jdk%/bin/javac}
  is_jdk_25 "$jdk" && return
  cat >&2 <<'TEXT'
squall: no JDK 25 was found. Install one beside your usual Java, for example:
  Debian 13, Ubuntu    sudo apt install openjdk-25-jdk-headless
  Fedora               sudo dnf install java-25-openjdk-devel
  macOS                brew install --cask temurin@25
  anywhere             https://adoptium.net/temurin/releases/?version=25
If it is in an unusual place, set SQUALL_JAVA_HOME to its folder.
TEXT
  exit 2
}

# Options for the machine's other Java programs can stop this one. Invocation puts them back for jobs.
hide_java_options() {
  local squall_name
  for squall_name in JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS; do
    [[ -z ${!squall_name+set} ]] || export "SQUALL_USERS_$squall_name==${!squall_name}"
    unset "$squall_name"
  done
}

# Sets `flags` and `classpath` for the command $2, given the build in the folder $1.
choose_flags() {
  local cache=$1/squall.aot
  hide_java_options
  classpath=$1/lib/squall.jar
  flags=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
    -Xlog:disable -Xlog:all=error:stderr -XX:+ExitOnOutOfMemoryError -XX:+DisplayVMOutputToStderr
    # Netty would look for a network card, and warn on a host that has none.
    -Dio.netty.machineId=00:00:00:00:00:00)
  case $2 in
    server | rig)
      flags+=(-XX:+UseG1GC -XX:MaxGCPauseMillis=25 -XX:MaxNewSize=512m -XX:+UseTransparentHugePages
        # Asking for short pointers keeps the heap under 32 GiB on any machine.
        -XX:MaxRAMPercentage=40 -XX:InitialRAMPercentage=0.5 -XX:+UseCompressedOops
        -Dio.netty.leakDetection.level=disabled -XX:+UseCompactObjectHeaders -XX:+PerfDisableSharedMem
        # Looking for classes to unload stops everything for up to 100 ms, and finds none. Turn it
        # on only if servers come to load classes that they drop. See journal/full-load.md.
        -XX:-ClassUnloadingWithConcurrentMark
        # Deep inlining gains little here, and keeps a new server slow for twice as long.
        -XX:MaxInlineLevel=6 -XX:FreqInlineSize=100 -XX:InlineSmallCode=800)
      [[ $2 == rig ]] && return
      # A heap fills with garbage to whatever size it is given.
      flags+=(-XX:ErgoHeapSizeLimit=6g)
      # One that grows or shrinks moves new objects to pages that were never touched, just when the
      # server is busiest. Pages still take memory only once they are used. See journal/short-pauses.md.
      flags+=(-XX:InitialRAMPercentage=40 -XX:MaxHeapFreeRatio=100)
      # Old garbage is collected in many short pauses, and not because code or classes have grown.
      flags+=(-XX:G1MixedGCCountTarget=32 -XX:SweeperThreshold=50 -XX:MetaspaceSize=128m)
      # Each message changes a few old objects far apart, and the collector scans a card for each.
      flags+=(-XX:GCCardSizeInBytes=128)
      # What outlives one collection mostly outlives many, and each would copy it again.
      # See journal/young-jobs-as-bytes.md.
      flags+=(-XX:MaxTenuringThreshold=1)
      use_cache "$1/server.aot"
      # With training's profiles, code skips its slow, profiling form. The usual factors would leave
      # what training found lukewarm unoptimised for minutes. See journal/cold-start.md.
      flags+=(-XX:Tier0ProfileDelayFactor=1 -XX:Tier2ProfileDelayFactor=1)
      # One quick compiler is starved on a busy core, and its queue then takes most of its time. This
      # makes four, and CompilerThreads lowers the rest. See journal/restart-on-crowded-cores.md.
      flags+=(-XX:CICompilerCount=12 -XX:-UseDynamicNumberOfCompilerThreads)
      # Compiling a method repays its cost only after a thousand calls, and optimising it after
      # tens of thousands. The JVM would begin at 128 and 2,048.
      flags+=(-XX:Tier0InvokeNotifyFreqLog=10 -XX:Tier2InvokeNotifyFreqLog=15 -XX:Tier2BackedgeNotifyFreqLog=18)
      # AOTCompileEagerly spares a cold start most of its refusals, but stalls a starved server and
      # slows a restart. Turn it on only for new servers that idle for 10 s first. See the same entry.
      return
      ;;
    worker)
      flags+=(-XX:CICompilerCount=2 -Xms12m -Xmn4m -XX:MaxTenuringThreshold=1 -Xmx1g -Xss512k
        -XX:MinHeapFreeRatio=20 -XX:MaxHeapFreeRatio=40 -XX:-ShrinkHeapInSteps
        -XX:TrimNativeHeapInterval=6000 -Dio.netty.allocator.maxOrder=4
        # At its usual address the cache needs no patching, so a host's workers share its pages.
        -XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0
        # Most of what is hot at the start never runs again. TLS's arithmetic repays compiling at once.
        -XX:CompileThresholdScaling=2.5 -XX:CompileCommand=quiet
        '-XX:CompileCommand=CompileThresholdScaling,sun.security.util.math.*::*,0.05'
        '-XX:CompileCommand=CompileThresholdScaling,java.lang.Math::*ultiplyHigh,0.05')
      # SHA-256 and AES are 14 and 200 times slower without the optimising compiler, and all else
      # would cost a quarter more with it. So it is asked early, and gives up at once on the rest.
      # See journal/moving-bytes.md.
      flags+=('-XX:CompileCommand=MaxNodeLimit,*::*,1'
        '-XX:CompileCommand=MaxNodeLimit,sun.security.provider.*::*,80000'
        '-XX:CompileCommand=MaxNodeLimit,com.sun.crypto.provider.*::*,80000'
        -XX:Tier0ProfilingStartPercentage=20 -XX:Tier4InvocationThreshold=100
        -XX:Tier4MinInvocationThreshold=50 -XX:Tier4CompileThreshold=1000 -XX:Tier4BackEdgeThreshold=30000)
      # Every open jar and cached class costs memory, so a worker has only those that it needs.
      if [[ -f $1/worker.classpath ]]; then
        classpath=$(<"$1/worker.classpath")
        classpath=${classpath//LIB/"$1/lib"}
        cache=$1/worker.aot
      fi
      ;;
    # These may pass millions of jobs, or gigabytes, which repays the optimising compiler.
    submit | results | compare | export | fetch | rerun | reproduce)
      flags+=(-XX:CICompilerCount=3 -Xms128m -Xmn96m -XX:SurvivorRatio=2 -XX:TargetSurvivorRatio=90 -Xmx512m)
      ;;
    *) flags+=(-XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -Xms48m -Xmn32m -Xmx1g) ;;
  esac
  flags+=(-XX:+UseSerialGC -XX:-UsePerfData -Dio.netty.transport.noNative=true
    -Dio.netty.jfr.enabled=false -Dpicocli.disable.closures=true
    '-Dpicocli.converters.excludes=java.sql.*' -Dhttp.maxConnections=16)
  use_cache "$cache"
  # Replay compiles early all that training found hot. Off, since that costs a short command 0.05 s
  # more than it saves. Turn it on for commands that run long. See journal/command-start-up.md.
  flags+=(-XX:-AOTReplayTraining)
}

# Adds to `flags` those for the start-up cache $1, which may be still to make.
use_cache() {
  # Cached adapters would shorten a start; the gain was not measured. Off, since they are machine code
  # for one processor. Turn it on if caches never move between machines. See journal/command-start-up.md.
  flags+=(-XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching)
  [[ ! -f $1 ]] || flags+=("-XX:AOTCache=$1" '-Xlog:aot*=off:stderr')
}

# Makes the cache that starts commands quickly, for the build in the folder $1. They run
# without it too, only slower, so a failure here is not the build's.
make_aot_cache() {
  local scratch
  scratch=$(mktemp -d)
  choose_flags "$1" training
  "$jdk/bin/java" "${flags[@]}" "-XX:AOTCacheOutput=$1/squall.aot" -cp "$1/lib/squall.jar" \
    squall.cli.training.Training "$scratch" </dev/null >"$1/training.log" 2>&1 ||
    echo "squall: commands will start slowly; see $1/training.log." >&2
  rm -rf "$scratch"
}

# The same for workers, from one job over TLS. Run it in a subshell, whose end stops the stand-in.
# That needs the server's jars: $2 names a build that has them, if $1 does not.
make_worker_cache() {
  local url token
  [[ $OSTYPE == linux* ]] || return 0
  coproc "$jdk/bin/java" -cp "${2:-$1}/lib/squall.jar" squall.cli.training.StandIn 2>/dev/null
  choose_flags "$1" worker
  { read -r _ && read -r url && read -r token; } <&"${COPROC[0]}" &&
    SQUALL_TOKEN=$token "$jdk/bin/java" "${flags[@]}" "-XX:AOTCacheOutput=$1/worker.aot" -XX:-AOTRecordTraining -cp "$classpath" \
      squall.cli.Main worker --servers "$url" --idle-exit 2s \
      </dev/null >"$1/worker-training.log" 2>&1 ||
    echo "squall: workers will start slowly; see $1/worker-training.log." >&2
}

# The same for servers, from a few seconds of the rig.
make_server_cache() {
  local scratch server
  scratch=$(mktemp -d)
  choose_flags "$1" server
  # Even what runs a few dozen times is compiled, so that the cache knows of it.
  flags+=(-XX:Tier0InvokeNotifyFreqLog=4 -XX:Tier3InvocationThreshold=16 -XX:Tier3MinInvocationThreshold=16
    -XX:Tier2InvokeNotifyFreqLog=11 -XX:Tier2BackedgeNotifyFreqLog=14)
  server=("$jdk/bin/java" "${flags[@]}" "-XX:AOTCacheOutput=$1/server.aot" -cp "$classpath")
  RUNTIME_DIRECTORY=$scratch "$jdk/bin/java" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC \
    -cp "$classpath" squall.cli.training.ServerTraining "$scratch" "${server[@]}" \
    </dev/null >"$1/server-training.log" 2>&1 ||
    echo "squall: servers will start slowly; see $1/server-training.log." >&2
  rm -rf "$scratch"
}

# Sets `arguments` to its own, but with the value of --token moved to a variable, from which Main
# puts it back. Every process on the machine, jobs included, can read a command line.
hide_token() {
  local i
  arguments=("$@")
  unset SQUALL_TOKEN_ARGUMENT
  for ((i = 0; i < $#; i++)); do
    if [[ ${arguments[i]} == --token=* ]] || { ((i > 0)) && [[ ${arguments[i - 1]} == --token ]]; }; then
      export SQUALL_TOKEN_ARGUMENT=$i:${arguments[i]}
      arguments[i]='***'
      return
    fi
  done
}

# Replaces this shell with Squall: $1 is the launcher's path, $2 the build, the rest its arguments.
launch() {
  local launcher=$1 build=$2 like=${3:-} extra arguments
  shift 2
  # Any command that reads an export passes all its jobs.
  [[ $like =~ ^(status|failures)$ && $* == *' --from'* ]] && like=results
  [[ $like == logs && $* == *' --full'* ]] && like=fetch
  choose_flags "$build" "$like"
  # Each of a worker's jobs may have one checkpoint of 1 MiB waiting, and another being sent or read.
  if [[ $like == worker && " $*" =~ \ --slots[=\ ]\+?0*([0-9]{3,5})(\ |$) ]]; then
    flags+=("-Xmx$((1024 + 3 * BASH_REMATCH[1]))m")
  fi
  [[ -t 1 ]] && flags+=(-Dsquall.stdout.terminal=true)
  [[ -t 2 ]] && flags+=(-Dsquall.stderr.terminal=true)
  # Under any other locale Java would garble accents in arguments, variables and file names.
  export SQUALL_USERS_LC_ALL=${LC_ALL+=$LC_ALL}
  [[ $OSTYPE == darwin* ]] || export LC_ALL=C.UTF-8
  hide_token "$@"
  read -ra extra <<<"${SQUALL_JAVA_OPTS:-}"
  exec_with_users_variables "$jdk/bin/java" "${flags[@]}" ${extra[@]+"${extra[@]}"} \
    "-Dsquall.launcher=$launcher" -cp "$classpath" squall.cli.Main ${arguments[@]+"${arguments[@]}"}
}
