#!/bin/sh
# Sourced by a job of `squall submit --sbatch`, to give its script what Slurm would.
export SLURM_JOB_ID="${SQUALL_JOB_ID%%:*}${SQUALL_INDEX:+_$SQUALL_INDEX}"
export SLURM_JOBID="$SLURM_JOB_ID"
export SLURM_CPUS_ON_NODE="$SQUALL_SLOTS" SLURM_JOB_CPUS_PER_NODE="$SQUALL_SLOTS"
export SLURM_CPUS_PER_TASK=$(((SQUALL_SLOTS + SLURM_NTASKS - 1) / SLURM_NTASKS))
export SLURM_NNODES=1 SLURM_JOB_NUM_NODES=1 SLURM_NODEID=0 SLURM_LOCALID=0
export SLURM_SUBMIT_DIR="$PWD" SLURM_TMPDIR="$TMPDIR"
SLURMD_NODENAME=$(uname -n)
export SLURMD_NODENAME SLURM_JOB_NODELIST="$SLURMD_NODENAME" SLURM_NODELIST="$SLURMD_NODENAME"
export PATH="$SQUALL_JOB_DIR/.slurm/bin:$PATH"
[ -z "$SQUALL_INDEX" ] || export SLURM_ARRAY_JOB_ID="${SQUALL_JOB_ID%%:*}"
[ "$SQUALL_ATTEMPT" = 1 ] || export SLURM_RESTART_COUNT=$((SQUALL_ATTEMPT - 1))
[ -z "$SQUALL_RESOURCE_GPU" ] || export CUDA_VISIBLE_DEVICES="$SQUALL_RESOURCE_GPU"

# A login shell resets PATH, so bash gets srun as a function too. env would take a script with a
# "=" in its name for a variable, so nice starts it.
start() {
  # shellcheck disable=SC2016
  exec sh -c 'exec env SLURM_TASK_PID=$$ "$@"' sbatch \
    'BASH_FUNC_srun%%=() { "$SQUALL_JOB_DIR/.slurm/bin/srun" "$@"; }' nice -n 0 "$@"
}

# run OPEN_MODE OUTPUT ERROR SCRIPT [ARGUMENT...]. A stream with no file stays the job's output.
run() {
  _mode=$1 _out=$2 _err=$3 _script=$SQUALL_JOB_DIR/$4
  shift 4
  [ -n "$_out$_err" ] || start "$_script" "$@"
  (
    for _file in "$_out" "$_err"; do
      [ "$_mode" = append ] || [ -z "$_file" ] || : >"$_file" || exit
    done
    [ -z "$_out" ] || exec >>"$_out" || exit
    [ -z "$_err" ] || exec 2>>"$_err" || exit
    start "$_script" "$@"
  )
  _status=$?
  [ ! -f "$_out" ] || tail -c 32000 -- "$_out"
  [ ! -f "$_err" ] || [ "$_err" = "$_out" ] || tail -c 32000 -- "$_err"
  exit "$_status"
}
