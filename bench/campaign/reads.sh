#!/usr/bin/env bash
# The CPU that one status read costs three servers together, with TLS: see ../README.md.
# Usage: [SERVER_CPUS=0-3/4-7/8-11] [HIGH_RATE=22000] [SPELL_S=5] [ROUNDS=3] reads.sh FIRST_PORT [java,grpc,json]
# shellcheck source=bench/campaign/common.sh
source "$(dirname "$0")/common.sh" "$1"
start_cluster --tls

await_none() {
  until [[ $(squall status --json | jq "$1") == 0 ]]; do sleep 1; done
}

# 200,000 jobs end, 96,000 run and 304,000 wait. With 500 machines each, servers keep a large fleet's beat.
(program Reads submit 0 200000) >"$scratch/ids"
program Machines 8 1000 >/dev/null &
await_none '.queued + .running'
kill $!
program Machines 1500 64 3600000 >/dev/null &
(program Reads submit 200000 400000) >>"$scratch/ids"
await_none '96000 - .running'

(program Reads read "$scratch/ids" "$scratch/cluster/ca.pem" 2000 "${HIGH_RATE:-22000}" \
  "${SPELL_S:-5}" "${ROUNDS:-3}" "${2:-java,grpc,json}" "${server_pids[@]}")
