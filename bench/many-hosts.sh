#!/usr/bin/env bash
# Plays one host's part in a run on many hosts. See "Many hosts" in docs/rig.md.
#
#   many-hosts.sh server K | fleet K | clients K | checker
#
# Every host gets the same variables:
#   CLUSTER   the folder of `squall cluster init`, whose servers are named s1, s2 and so on,
#             and take three zones in turn
#   SQUALL_SERVERS   their URLs, in that order
#   CHECKER   HOST:PORT, where the checker listens
#   START_AT  when the scenario begins, in Unix time: a minute after the last host is started
#   SCENARIO, SCALE, FLEET_PARTS, CLIENT_PARTS
#   RESULTS   a folder for the report, the logs, the counters and the trace
#   STATE     a new folder, for a server's data and the checker's list of jobs
set -euo pipefail

squall=$(dirname "$0")/../squall
floor=$(dirname "$0")/host_floor.py
counters=$(dirname "$0")/host_counters.py
role=${1:?Give a role: server, fleet, clients or checker}
run=("${SCENARIO:?}" "--scale=${SCALE:?}" "--start-at=${START_AT:?}")
IFS=, read -ra servers <<<"${SQUALL_SERVERS:?}"
SQUALL_TOKEN=$(<"${CLUSTER:?}/admin.token")
export SQUALL_TOKEN
export SQUALL_JAVA_OPTS="-Dsquall.rig.trace=${RESULTS:?}/trace ${SQUALL_JAVA_OPTS:-}"
mkdir -p "${RESULTS:?}" "${STATE:?}"

part() {
  "$squall" rig part "${run[@]}" "--checker=${CHECKER:?}" "--dir=$RESULTS" "$@"
}

# The trivial program listens 100 ports above each server.
floors=()
for url in "${servers[@]#*://}"; do
  floors+=("${url%:*}:$((${url##*:} + 100))")
done

# They tell a host that is short of CPU, or whose network drops packets, from a slow server.
watched=()
[[ $role != server ]] || watched=("${servers[$2 - 1]}")
SQUALL_CA_FILE=$CLUSTER/ca.pem "$counters" "${watched[@]}" >"$RESULTS/counters" &
trap 'jobs -pr | xargs -r kill' EXIT

case $role in
  server)
    cp -a "$CLUSTER/s$2" "$STATE/server"
    "$floor" serve "${floors[$2 - 1]##*:}" "$STATE" >"$RESULTS/floor" &
    part "--part=server:$2/${#servers[@]}" "--config=$STATE/server/server.toml"
    ;;
  fleet) part "--part=fleet:$2/${FLEET_PARTS:?}" --connections-per-server=1000000 ;;
  clients)
    "$floor" call "${floors[@]}" >"$RESULTS/floor" &
    # A pause of their own would be counted against the servers. Machines make too much garbage for this.
    # A VM may stall for seconds when memory is first used, so that is done before the start.
    heap="-Xms6g -Xmx6g -XX:+AlwaysPreTouch"
    export SQUALL_JAVA_OPTS="-XX:-UseG1GC -XX:-UseCompressedOops -XX:+UseZGC $heap $SQUALL_JAVA_OPTS"
    part "--part=clients:$2/${CLIENT_PARTS:?}"
    ;;
  checker)
    until "$squall" cluster status --json >"$RESULTS/status" 2>&1 && grep -q '"healthy": *true' "$RESULTS/status"; do
      ((EPOCHSECONDS < START_AT)) || { cat "$RESULTS/status" && exit 3; }
      sleep 1
    done
    "$squall" rig run "${run[@]}" "--servers=$SQUALL_SERVERS" "--listen=0.0.0.0:${CHECKER##*:}" --keepers \
      "--fleet-parts=$FLEET_PARTS" "--client-parts=$CLIENT_PARTS" "--dir=$STATE" "--report=$RESULTS/report.json"
    ;;
  *) echo "'$role' is no role. Give server, fleet, clients or checker." >&2 && exit 2 ;;
esac
