#!/usr/bin/env bash
# Times commands on a new cluster, three times each or as RUNS says, JVM start included.
# Usage: commands.sh PORT JOBS waiting|ended|exported|compared|batches|watchers [--tls]
# shellcheck source=bench/campaign/common.sh
source "$(dirname "$0")/common.sh" "$1"
count=$2 part=$3
shift 3
job=(-- run-test '{test}' --firmware '{firmware}' --seed '{seed}')

# Runs squall with the arguments after the label. RUN in them is 1, 2 and 3, and SWEEP is what
# that run of the last `submit` or `rerun` printed.
timed() {
  local label=$1 run args seconds kib peak=0 all=
  shift
  for run in $(seq "${RUNS:-3}"); do
    args=("${@//RUN/$run}")
    args=("${args[@]//SWEEP/${made[run]:-}}")
    # Exit code 1 says only that some job failed.
    /usr/bin/time -q -f '%e %M' -o "$scratch/time" "$launcher" "${args[@]}" 2>"$scratch/errors" |
      tail -c 100 >"$scratch/out" || (($? == 1)) || { cat "$scratch/errors" && exit 1; }
    [[ $1 == submit || $1 == rerun ]] && made[run]=$(<"$scratch/out")
    read -r seconds kib <"$scratch/time"
    all+=" $seconds"
    peak=$((kib > peak ? kib : peak))
  done
  printf '%-32s%s s %6d MiB\n' "$label" "$all" $((peak / 1024))
}

steer() {
  local verb
  for verb in hold release; do
    timed "$verb $1" $verb "${@:2}"
  done
  timed "prioritize $1" prioritize "${@:2}" --priority 5
  timed "cancel $1" cancel "${@:2}"
}

write_cases() {
  awk -v n="$count" 'BEGIN { print "test,firmware,seed"
    for (i = 0; i < n; i++) printf "suite/case_%d,4.%d,%d\n", i / 120, i % 12 + 1, i * 7919 % 1e6 }' \
    >"$scratch/cases.csv"
}

waiting() {
  write_cases
  timed 'submit --array' submit --array "1-$count" -- run-test '{index}'
  steer 'a range' SWEEP --indexes "2-$((count - 1))"
  timed 'submit --product' submit --product "seed=1..$((count < 1000 ? 1 : count / 1000))" \
    --product firmware=4.1,4.2 --product "test=1..$((count < 1000 ? count / 2 : 500))" "${job[@]}"
  steer 'a sweep' SWEEP
  timed 'delete a sweep' delete SWEEP
  timed 'submit --each' submit --each "$scratch/cases.csv" --queue qRUN "${job[@]}"
  timed status status SWEEP
  timed 'status of a job' status SWEEP:7
  timed 'status --where' status SWEEP --where firmware=4.2
  timed explain explain SWEEP:7
  timed list list
  timed 'list --where' list SWEEP --where firmware=4.2
  steer --where SWEEP --where firmware=4.2
  timed 'rerun --where --set' rerun SWEEP --where firmware=4.2 --state cancelled --set firmware=4.13
  steer 'a queue' --queue qRUN
  timed 'fleet brake' fleet brake on
}

ended() {
  local sweep format machines
  write_cases
  sweep=$(squall submit --each "$scratch/cases.csv" "${job[@]}" 2>/dev/null)
  program Machines 6 2000 &
  machines=$!
  squall wait "$sweep" 2>/dev/null || true
  timed status status "$sweep"
  timed wait wait "$sweep"
  timed 'list --state failed' list "$sweep" --state failed
  timed logs logs "$sweep:7"
  timed 'reproduce --prepare' reproduce "$sweep:7" --prepare --dir "$scratch/desk-RUN"
  timed failures failures "$sweep"
  for format in jsonl csv junit; do
    timed "results --format $format" results "$sweep" --format $format
  done
  timed rerun rerun "$sweep" --set firmware=4.13
  squall rerun "$sweep" --where firmware=4.2 --state succeeded,failed --set firmware=4.14 --wait \
    >/dev/null 2>&1 || true
  kill $machines
  timed 'status --with-reruns' status "$sweep" --with-reruns
  timed 'wait --with-reruns' wait "$sweep" --with-reruns
  timed 'results --with-reruns' results "$sweep" --with-reruns --format junit
  timed export export "$sweep" --out "$scratch/record.jsonl.gz"
}

# The commands that read a whole table or a whole export.
exported() {
  local sweep machines record=$scratch/record.jsonl.gz
  write_cases
  sweep=$(squall submit --each "$scratch/cases.csv" "${job[@]}" 2>/dev/null)
  program Machines 6 2000 &
  machines=$!
  squall wait "$sweep" 2>/dev/null || true
  kill $machines
  squall export "$sweep" --out "$record" 2>/dev/null
  timed 'status --from' status --from "$record"
  timed 'status --from --with-reruns' status --from "$record" --with-reruns
  timed 'failures --from' failures --from "$record"
  timed 'submit --each' submit --each "$scratch/cases.csv" "${job[@]}"
  timed 'submit --like a sweep' submit --each "$scratch/cases.csv" --like "$sweep" "${job[@]}"
  timed 'submit --like an export' submit --each "$scratch/cases.csv" --like "$record" "${job[@]}"
}

# Two nights of the same rows in opposite orders, so that other tests fail.
compared() {
  local old new machines
  write_cases
  { head -n 1 "$scratch/cases.csv" && tail -n +2 "$scratch/cases.csv" | tac; } >"$scratch/turned.csv"
  old=$(squall submit --each "$scratch/cases.csv" "${job[@]}" 2>/dev/null)
  new=$(squall submit --each "$scratch/turned.csv" "${job[@]}" 2>/dev/null)
  program Machines 6 2000 &
  machines=$!
  squall wait --queue default 2>/dev/null || true
  kill $machines
  timed compare compare "$old" "$new"
  tail -n 1 "$scratch/out"
  timed 'compare --json' compare "$old" "$new" --json
  timed 'compare --cases' compare "$old" "$new" --cases
  timed results results "$new"
  timed export export "$old" --out "$scratch/old-RUN.jsonl.gz"
  timed 'compare an export' compare "$scratch/old-1.jsonl.gz" "$new"
  squall export "$new" --out "$scratch/new.jsonl.gz" 2>/dev/null
  timed 'compare two exports' compare "$scratch/old-1.jsonl.gz" "$scratch/new.jsonl.gz"
}

# Queues of plain jobs, submitted 100 at a time, or as many as BATCH says. With OWN=queues or
# OWN=seeds each job has a queue of its own, or a seed of its own beside one setup script.
batches() {
  local run
  for run in $(seq "${RUNS:-3}"); do
    (program Batches "q$run" "$count" "${BATCH:-100}" "${OWN:-}")
  done
  timed 'status --queue' status --queue qRUN
  steer 'a queue of batches' --queue qRUN
  timed 'delete a queue of batches' delete --queue qRUN --older-than 0s
}

# Counts of a sweep on 100,000 slots. With SPREAD_MS=0 all its jobs end together, every 20 s.
watchers() {
  local sweep spread=${SPREAD_MS:-10000}
  sweep=$(squall submit --array "1-$count" --deadline 8h -- run-test 2>/dev/null)
  program Machines 50 2000 $((20000 - spread)) $((20000 + spread)) &
  sleep 25
  for _ in 1 2 3; do
    (program Watchers "$sweep" 500 15)
  done
  squall status "$sweep"
}

made=()
start_cluster "$@"
case $part in
  waiting | ended | exported | compared | batches | watchers) $part ;;
  *) echo "No such part: $part" >&2 && exit 2 ;;
esac
