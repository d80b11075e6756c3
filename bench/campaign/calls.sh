#!/usr/bin/env bash
# The CPU that a single submission, a read and a followed result cost three servers with TLS.
# It prints a JSON line for each figure: see ../README.md.
# Usage: [SERVER_CPUS=0-1/2-3/4-5] [DRIVER_CPUS=6-9] calls.sh FIRST_PORT
# shellcheck source=bench/campaign/common.sh
source "$(dirname "$0")/common.sh" "$1"
mvn -q -f "$here/pom.xml" dependency:copy-dependencies -DoutputDirectory="$scratch/lib" >&2
SERVER_CPUS=${SERVER_CPUS:-0-1/2-3/4-5} SQUALL_JAVA_OPTS=-Xmx3g start_cluster --tls
taskset -pc "${DRIVER_CPUS:-6-9}" $$ >/dev/null

# With 500 machines each, servers keep a large fleet's beat.
program Machines 1500 25 200 400 >/dev/null &
(program Calls "$scratch/cluster/ca.pem" "${server_pids[@]}")
