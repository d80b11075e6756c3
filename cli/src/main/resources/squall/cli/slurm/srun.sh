#!/bin/sh
# Stands in for srun where that would run one task. Any other use ends the job, as scripts seldom
# check.
asked=$*
tasks=${SLURM_NTASKS:-${SLURM_NPROCS:-${SLURM_NTASKS_PER_NODE:-$SQUALL_SBATCH_TASKS}}}
while :; do
  case $1 in
    -n1 | --ntasks=1) tasks=1 && shift ;;
    -n | --ntasks) [ "$2" = 1 ] || break && tasks=1 && shift 2 ;;
    -N1 | --nodes=1 | --ntasks-per-node=1) shift ;;
    -N | --nodes | --ntasks-per-node) [ "$2" = 1 ] || break && shift 2 ;;
    -c | --cpus-per-task) export SLURM_CPUS_PER_TASK="$2" && shift 2 || exit ;;
    -c[0-9]* | --cpus-per-task=*) export SLURM_CPUS_PER_TASK="${1##*[c=]}" && shift ;;
    --cpu[-_]bind=* | --mem=* | --exclusive | --exact) shift ;;
    -u | --unbuffered | -l | --label) shift ;;
    -*) break ;;
    *)
      [ "$tasks" = 1 ] && [ $# -gt 0 ] || break
      export SLURM_NTASKS=1 SLURM_NPROCS=1 SLURM_TASKS_PER_NODE=1 SLURM_PROCID=0 SLURM_TASK_PID=$$
      export SLURM_STEP_NUM_TASKS=1 SLURM_STEP_TASKS_PER_NODE=1 SLURM_STEP_NUM_NODES=1
      program=$1
      shift
      command -v "$program" >/dev/null || [ ! -f "$program" ] || program=./$program
      exec "$program" "$@"
      ;;
  esac
done
echo "squall: srun runs one task here, and with --ntasks=$tasks cannot honour: srun $asked" >&2
kill -KILL "${SQUALL_SBATCH_PID:-0}"
exit 1
