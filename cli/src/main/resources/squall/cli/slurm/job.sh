#!/bin/sh
# Sourced by a job of `squall submit --sbatch`, to give its script what Slurm would.
export SLURM_JOB_ID="${SQUALL_JOB_ID%%:*}${SQUALL_INDEX:+_$SQUALL_INDEX}"
export SLURM_JOBID="$SLURM_JOB_ID"
export SLURM_CPUS_ON_NODE="$SQUALL_SLOTS" SLURM_JOB_CPUS_PER_NODE="$SQUALL_SLOTS"
export SLURM_CPUS_PER_TASK=$(((SQUALL_SLOTS + SLURM_NTASKS - 1) / SLURM_NTASKS))
export SLURM_NNODES=1 SLURM_JOB_NUM_NODES=1 SLURM_NODEID=0 SLURM_LOCALID=0 SLURM_GTIDS=0
export SLURM_SUBMIT_DIR="${SLURM_SUBMIT_DIR:-$PWD}" SLURM_TMPDIR="$TMPDIR" SLURM_CLUSTER_NAME=squall
SLURMD_NODENAME=$(uname -n) SLURM_JOB_UID=$(id -u) SLURM_JOB_GID=$(id -g)
SLURM_JOB_USER=$(id -un 2>/dev/null) SLURM_JOB_START_TIME=$(date +%s)
export SLURMD_NODENAME SLURM_JOB_UID SLURM_JOB_GID SLURM_JOB_USER SLURM_JOB_START_TIME
export SLURM_JOB_NODELIST="$SLURMD_NODENAME" SLURM_NODELIST="$SLURMD_NODENAME" SLURM_TASK_PID=$$
export PATH="$SQUALL_JOB_DIR/.slurm/bin:$PATH"
[ -z "$SQUALL_INDEX" ] || export SLURM_ARRAY_JOB_ID="${SQUALL_JOB_ID%%:*}"
[ "$SQUALL_ATTEMPT" = 1 ] || export SLURM_RESTART_COUNT=$((SQUALL_ATTEMPT - 1))
[ -z "$SQUALL_RESOURCE_GPU" ] ||
  export CUDA_VISIBLE_DEVICES="$SQUALL_RESOURCE_GPU" SLURM_JOB_GPUS="$SQUALL_RESOURCE_GPU"
# For srun, since scripts unset Slurm's variables.
export SQUALL_SBATCH_PID=$$ SQUALL_SBATCH_TASKS="$SLURM_NTASKS"

need_submit_dir() {
  [ ! -d "$SLURM_SUBMIT_DIR" ] || return 0
  echo "squall: the script uses SLURM_SUBMIT_DIR, but this machine lacks $SLURM_SUBMIT_DIR." >&2
  exit 1
}

# Sends the streams both to their files and to the job's output. What copies them is no child of
# the script, and outlasts any signal to its group. Errors with a file of their own join the job's
# output last, so that neither stream cuts the other's lines or secrets.
copy_streams() {
  _pipes=$(mktemp -d) && mkfifo "$_pipes/out" "$_pipes/err" || exit
  (
    trap '' HUP INT QUIT ABRT ALRM TERM USR1 USR2
    if [ "$_err" = "$_out" ]; then
      tee -a -- "$_out" <"$_pipes/out" &
    else
      # shellcheck disable=SC2094
      {
        tee -a -- "${_err:-/dev/null}" <"$_pipes/err" >&3 &
        tee -a -- "${_out:-/dev/null}" <"$_pipes/out"
        wait
        exec cat <&4
      } 3>"$_pipes/held" 4<"$_pipes/held" &
    fi
  )
  exec >"$_pipes/out"
  if [ "$_err" = "$_out" ]; then exec 2>&1; else exec 2>"$_pipes/err"; fi
  rm -r "$_pipes"
}

# For a script that reads its own files, which a copy might reach too late.
redirect_streams() {
  echo "squall: the script reads its own output, which is therefore only in:" ${_out:+"$_out"} ${_err:+"$_err"}
  [ -z "$_out" ] || exec >>"$_out"
  [ -z "$_err" ] || exec 2>>"$_err"
}

# run copy|redirect OPEN_MODE OUTPUT ERROR SCRIPT [ARGUMENT...]. A stream may have no file.
run() {
  _way=$1 _mode=$2 _out=$3 _err=$4 _script=$SQUALL_JOB_DIR/$5
  shift 5
  for _file in ${_out:+"$_out"} ${_err:+"$_err"}; do
    if [ "$_mode" = append ]; then true >>"$_file"; else true >"$_file"; fi || exit
  done
  [ -z "$_out$_err" ] || "${_way}_streams"
  [ "$_out" != /dev/null ] || exec >/dev/null
  [ "$_err" != /dev/null ] || exec 2>/dev/null
  # The script becomes the job's command. A login shell resets PATH, so bash gets srun as a function
  # too. env would take a script with a "=" in its name for a variable, so nice starts it.
  # shellcheck disable=SC2016
  exec env 'BASH_FUNC_srun%%=() { "$SQUALL_JOB_DIR/.slurm/bin/srun" "$@"; }' nice -n 0 "$_script" "$@"
}
