#!/bin/sh
# Sourced by a job of `squall submit --sbatch`, to give its script what Slurm would.
# Scripts take seeds and shares from it, so it is a number, and one that a signed 32-bit integer holds.
SLURM_JOB_ID=$(printf %s "${SQUALL_JOB_ID%%:*}" | sha256sum)
export SLURM_JOB_ID=$(((0x$(printf %.13s "$SLURM_JOB_ID") + ${SQUALL_INDEX:-0}) % 2147483647 + 1))
export SLURM_JOBID="$SLURM_JOB_ID"
export SLURM_CPUS_ON_NODE="$SQUALL_SLOTS" SLURM_JOB_CPUS_PER_NODE="$SQUALL_SLOTS"
export SLURM_CPUS_PER_TASK=$(((SQUALL_SLOTS + SLURM_NTASKS - 1) / SLURM_NTASKS))
export SLURM_NNODES=1 SLURM_JOB_NUM_NODES=1 SLURM_NODEID=0 SLURM_LOCALID=0 SLURM_GTIDS=0
export SLURM_SUBMIT_DIR="${SLURM_SUBMIT_DIR:-$PWD}" SLURM_TMPDIR="$TMPDIR" SLURM_CLUSTER_NAME=squall
SLURMD_NODENAME=$(uname -n) SLURM_JOB_UID=$(id -u) SLURM_JOB_GID=$(id -g)
SLURM_JOB_USER=$(id -un 2>/dev/null) SLURM_JOB_START_TIME=$(date +%s)
export SLURMD_NODENAME SLURM_JOB_UID SLURM_JOB_GID SLURM_JOB_USER SLURM_JOB_START_TIME
export SLURM_JOB_NODELIST="$SLURMD_NODENAME" SLURM_NODELIST="$SLURMD_NODENAME"
export SLURM_TOPOLOGY_ADDR="$SLURMD_NODENAME" SLURM_TOPOLOGY_ADDR_PATTERN=node SLURM_PRIO_PROCESS=0
export SLURM_JOB_PARTITION="${SLURM_JOB_PARTITION:-squall}" SLURM_JOB_QOS="${SLURM_JOB_QOS:-normal}"
export SLURM_JOB_ACCOUNT="${SLURM_JOB_ACCOUNT:-default}" HOSTNAME="$SLURMD_NODENAME"
# Its limits may have changed since it was submitted.
if [ "${SQUALL_MEMORY_MIB:-0}" -gt 0 ] && [ "$SQUALL_MEMORY_MIB" != "${SLURM_MEM_PER_NODE:-}" ]; then
  export SLURM_MEM_PER_NODE="$SQUALL_MEMORY_MIB"
  [ -z "${SLURM_MEM_PER_CPU:-}" ] || export SLURM_MEM_PER_CPU=$((SQUALL_MEMORY_MIB / SQUALL_SLOTS))
fi
[ -z "${SQUALL_TIMEOUT_MS:-}" ] || _limit_s=$((SQUALL_TIMEOUT_MS / 1000))
# Slurm gives a job with no limit a year.
export SLURM_JOB_END_TIME=$((SLURM_JOB_START_TIME + (${_limit_s:-0} > 0 ? _limit_s : 31536000)))
export ENVIRONMENT="${ENVIRONMENT:-BATCH}"
# shellcheck source=/dev/null
. "$SQUALL_JOB_DIR/.slurm/submitter.sh"
export PATH="$SQUALL_JOB_DIR/.slurm/bin:$PATH"
# For a stand-in that ends the job, since scripts discard errors.
exec 7>&2
SQUALL_SBATCH_ERRORS=$(readlink /proc/self/fd/7)
export SQUALL_SBATCH_ERRORS
[ -z "$SQUALL_INDEX" ] || export SLURM_ARRAY_JOB_ID="${SQUALL_JOB_ID%%:*}"
[ "$SQUALL_ATTEMPT" = 1 ] || export SLURM_RESTART_COUNT=$((SQUALL_ATTEMPT - 1))
[ -z "$SQUALL_RESOURCE_GPU" ] ||
  export CUDA_VISIBLE_DEVICES="$SQUALL_RESOURCE_GPU" SLURM_JOB_GPUS="$SQUALL_RESOURCE_GPU"
# For srun, since scripts unset Slurm's variables.
export SQUALL_SBATCH_TASKS="$SLURM_NTASKS"

need_submit_dir() {
  [ ! -d "$SLURM_SUBMIT_DIR" ] || return 0
  echo "squall: the script uses SLURM_SUBMIT_DIR, but this machine lacks $SLURM_SUBMIT_DIR." >&2
  exit 1
}

# A login shell resets PATH, so bash gets the stand-ins as functions too. env would take a script
# with a "=" in its name for a variable, so nice starts it.
start() {
  # shellcheck disable=SC2016
  set -- 'BASH_FUNC_command_not_found_handle%%=() { "$SQUALL_JOB_DIR/.slurm/unknown" "$@"; }' \
    nice -n 0 "$@"
  for _tool in "$SQUALL_JOB_DIR"/.slurm/bin/*; do
    _tool=${_tool##*/}
    set -- "BASH_FUNC_$_tool%%=() { \"\$SQUALL_JOB_DIR/.slurm/bin/$_tool\" \"\$@\"; }" "$@"
  done
  # shellcheck disable=SC2016
  exec sh -c 'exec env SLURM_TASK_PID=$$ SQUALL_SBATCH_PID=$$ "$@"' sbatch "$@"
}

# Prints how many bytes a file has before the script starts.
prepare() {
  [ -n "$1" ] || return 0
  case $1 in ?*/*) mkdir -p -- "${1%/*}" || return ;; esac
  if [ "$_mode" = append ]; then true >>"$1"; else true >"$1"; fi || return
  [ ! -f "$1" ] || wc -c <"$1"
}

# show FILE BYTES_BEFORE. The worker would mask neither an earlier job's secret, nor one that a cut
# has halved.
show() {
  [ -f "$1" ] || return 0
  tail -c "+$(($2 + 1))" -- "$1" | if [ "$_shown" = all ]; then cat; else tail -c 32000; fi
}

# follow FILE BYTES_BEFORE. Shows what is added until the process $_following ends, and then closes
# the pipe that descriptor 8 reads. It fails if this tail cannot do that. The followers are orphans,
# since the worker looks for a saver only below a shell with one child. Polling takes none of a
# user's few inotify instances.
follow() {
  _pipe=$SQUALL_JOB_DIR/.slurm/followed
  [ -f "$1" ] && { tail --pid=1 /dev/null && mkfifo "$_pipe"; } 2>/dev/null || return
  exec 9<>"$_pipe"
  exec 8<"$_pipe"
  rm "$_pipe"
  (
    exec 8<"$1"
    {
      sleep 2147483647 &
      echo $! >&9
      tail -c "+$(($2 + 1))" -f -s 0.2 --pid=$! <&8 &
      wait
    } 2>/dev/null &
  )
  exec 9>&-
  read -r _following <&8
}

# run all|end OPEN_MODE OUTPUT ERROR SCRIPT [ARGUMENT...]. The script writes straight to its files,
# which are shown as the job's output: afterwards, or with $_live as OUTPUT grows. A stream with no
# file stays the job's output.
run() {
  _shown=$1 _mode=$2 _out=$3 _err=$4 _script=$SQUALL_JOB_DIR/$5
  shift 5
  [ -n "$_out$_err" ] || start "$_script" "$@"
  if ! { _before_out=$(prepare "$_out") && _before_err=$(prepare "$_err"); }; then
    echo "squall: the script's output file cannot be written. To do without it, submit with" \
      "--sbatch-ignore output,error." >&2
    exit 1
  fi
  # Signals to the group are for the script. With a handler, this shell would be asked to save.
  trap '' HUP INT QUIT ABRT ALRM TERM USR1 USR2
  _following=
  [ -z "${_live:-}" ] || follow "$_out" "${_before_out:-0}"
  # The worker's ScriptStreams watches these descriptors, to tell whether the script is silent.
  [ -z "$_out" ] || exec 5>>"$_out"
  [ -z "$_err" ] || exec 6>>"$_err"
  (
    trap - HUP INT QUIT ABRT ALRM TERM USR1 USR2
    exec 8<&-
    [ -z "$_out" ] || exec >&5 5>&-
    [ -z "$_err" ] || exec 2>&6 6>&-
    start "$_script" "$@"
  )
  _status=$?
  exec 5>&- 6>&-
  if [ -n "$_following" ]; then
    kill -KILL "$_following" 2>/dev/null
    read -r _following <&8
  else
    show "$_out" "${_before_out:-0}"
  fi
  [ "$_err" = "$_out" ] || show "$_err" "${_before_err:-0}"
  exit "$_status"
}
