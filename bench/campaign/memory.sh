#!/usr/bin/env bash
# A server's live memory for each running job, with TLS and a connection for each machine.
# Usage: memory.sh FIRST_PORT. See ../README.md.
# shellcheck source=bench/campaign/common.sh
source "$(dirname "$0")/common.sh" "$1"
SQUALL_JAVA_OPTS="-XX:NativeMemoryTracking=summary ${SQUALL_JAVA_OPTS:-}" start_cluster --tls
squall rig run "$here/two-fleets.toml" --servers "$SQUALL_SERVERS" \
  --token-file "$scratch/cluster/admin.token" >"$scratch/rig.log" 2>&1 &

await_fleet() {
  until [[ $(squall cluster status --json | jq '[.servers[].workers] | add') -ge $1 &&
    $(squall status --json | jq .running) -ge $2 ]]; do sleep 2; done
}

# Prints a server's connections, and its bytes of live heap, of direct buffers and from malloc.
# The last has the direct buffers, TLS, RocksDB and the JVM's own, and here leaves out the JVM's.
weigh() {
  local pid=${server_pids[$1]} heap tracked allocated
  heap=$("$jdk/bin/jcmd" "$pid" GC.class_histogram | awk '/^Total/ {print $3}')
  tracked=$("$jdk/bin/jcmd" "$pid" VM.native_memory summary scale=1)
  allocated=$("$jdk/bin/jcmd" "$pid" System.native_heap_info |
    awk -F'size="' '/<\/heap>/ {n = 0} /"current"|"mmap"/ {n += $2} /"fast"|"rest"/ {n -= $2} END {printf "%.0f", n}')
  echo "$(find "/proc/$pid/fd" -lname 'socket:*' | wc -l) $heap" \
    "$(sed -nE 's/.* Other \(.*committed=([0-9]+).*/\1/p' <<<"$tracked")" \
    "$((allocated - $(sed -nE 's/^ +malloc: ([0-9]+) .*/\1/p' <<<"$tracked")))"
}

# measure MACHINES RUNNING SETTLE_S: notes the three servers' sums once the run has got that far.
measure() {
  await_fleet "$1" "$2"
  sleep "$3"
  for i in 0 1 2; do weigh "$i"; done |
    awk -v jobs="$2" '{c += $1; h += $2; d += $3; m += $4} END {printf "%d %d %.0f %.0f %.0f\n", jobs, c, h, d, m}' |
    tee -a "$scratch/sums"
}

echo 'Running jobs, and the sums of sockets, heap, direct buffers and libraries:'
measure 3000 0 10
measure 15000 0 10
measure 15000 500000 35
measure 15000 1500000 35
# With 25 slots to a machine, each of three servers has a connection for every 75 jobs.
awk '{for (i = 1; i <= 5; i++) {more[NR, i] = $i - last[i]; last[i] = $i}}
  END {
    c = more[2, 2]; j = 3 * more[4, 1]
    printf "A connection: heap %d, direct %d, TLS %d bytes\n", more[2, 3] / c, more[2, 4] / c, more[2, 5] / c
    printf "A job, on each replica: heap %d, direct %d, and RocksDB caches %d\n", more[4, 3] / j, more[4, 4] / j, more[4, 5] / j
    printf "A job and a 75th of a connection, without RocksDB: %d\n", (more[4, 3] + more[4, 4]) / j + (more[2, 3] + more[2, 4] + more[2, 5]) / c / 75
  }' "$scratch/sums"
