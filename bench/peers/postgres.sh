#!/usr/bin/env bash
# PostgreSQL, a primary and two standbys. A commit waits for fsync on the primary and on either standby.
STOP_SIGNAL=QUIT
# shellcheck source=bench/peers/common.sh
source "$(dirname "$0")/common.sh"
export QUEUES=${QUEUES:-8} BATCH=${BATCH:-200} SUBMITTERS=${SUBMITTERS:-1} WORKERS=${WORKERS:-2}
export SCHEMA=${SCHEMA:-plain} FILL=${FILL:-100}
export WINDOW=${WINDOW:-$((2 * BATCH * (SUBMITTERS + WORKERS)))}
conda_install postgresql 18.6
BIN=$DIR/postgresql/bin
drop_root

"${UNPRIVILEGED[@]}" "$BIN/initdb" -D n0 -U peers -A trust --no-locale --no-sync >init.log
cat >>n0/postgresql.conf <<CONF
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 400
shared_buffers = 4GB
wal_buffers = 64MB
max_wal_size = 2GB
wal_init_zero = off
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (n1, n2)'
autovacuum_naptime = 3s
autovacuum_vacuum_cost_delay = 0
# The tables start empty; keep the planner on the indexes.
enable_seqscan = off
enable_bitmapscan = off
enable_hashjoin = off
enable_mergejoin = off
jit = off
CONF
serve n0 "${UNPRIVILEGED[@]}" "$BIN/postgres" -D n0 -p "$PORT"
PRIMARY="host=127.0.0.1 port=$PORT user=peers dbname=postgres"
await "$BIN/pg_isready" -d "$PRIMARY"
for n in 1 2; do
  "${UNPRIVILEGED[@]}" "$BIN/pg_basebackup" -d "$PRIMARY application_name=n$n" -D "n$n" -R -C -S "n$n" -c fast --no-sync
  serve "n$n" "${UNPRIVILEGED[@]}" "$BIN/postgres" -D "n$n" -p $((PORT + n))
done
quorum() { [ "$("$BIN/psql" -Atd "$PRIMARY" -c "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'")" = 2 ]; }
await quorum
drive postgres "$("$BIN/postgres" -V | cut -d' ' -f3) schema=$SCHEMA fill=$FILL batch=$BATCH submitters=$SUBMITTERS workers=$WORKERS"
