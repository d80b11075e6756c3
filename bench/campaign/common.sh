# shellcheck shell=bash
# A scratch cluster and the tools around it. Sourced with the cluster's first port as $1.
set -euo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
root=$here/../..
port=$1
# shellcheck source=tools/launch.sh
source "$root/tools/launch.sh"
find_jdk
launcher=${SQUALL:-$root/squall}
"$launcher" --version >/dev/null
lib=${SQUALL_LIB:-$root/.squall/builds/$(<"$root/.squall/current")/lib}
scratch=$(mktemp -d)
export PYTHONPATH=$root/clients/python/src

squall() {
  "$launcher" "$@"
}

# Replaces its shell, so start it with & or in parentheses.
program() {
  exec "$jdk/bin/java" --sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED \
    -XX:+UseParallelGC -XX:ParallelGCThreads=2 -Xmx2g -cp "$lib/*:$scratch/lib/*" "$here/$1.java" "${@:2}"
}

# Takes options for `cluster init`, such as --tls. SERVER_CPUS=0-3/4-7/8-11 gives each server its own.
start_cluster() {
  local i servers=() scheme=http cpus
  IFS=/ read -ra cpus <<<"${SERVER_CPUS:-}"
  [[ $* == *--tls* ]] && scheme=https
  for i in 0 1 2; do
    servers+=(--server "s$i=127.0.0.1:$((port + 2 * i))")
  done
  squall cluster init --dir "$scratch/cluster" "${servers[@]}" "$@" >/dev/null 2>&1
  for i in 0 1 2; do
    ${cpus[i]:+taskset -c "${cpus[i]}"} "$launcher" server --config "$scratch/cluster/s$i/server.toml" >"$scratch/s$i.log" 2>&1 &
    server_pids[i]=$!
  done
  SQUALL_SERVERS=$scheme://127.0.0.1:$port,$scheme://127.0.0.1:$((port + 2))
  SQUALL_SERVERS+=,$scheme://127.0.0.1:$((port + 4))
  SQUALL_TOKEN=$(<"$scratch/cluster/admin.token")
  export SQUALL_SERVERS SQUALL_TOKEN
  SQUALL_RETRY_FOR=60s squall status >/dev/null
}

stop_all() {
  local pids
  mapfile -t pids < <(jobs -p)
  disown -a
  kill -KILL "${pids[@]}" 2>/dev/null || true
  sleep 0.5
  rm -rf "$scratch"
}
server_pids=()

signal_first_server() {
  kill "-$1" "${server_pids[0]}"
}

trap stop_all EXIT
