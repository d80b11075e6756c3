#!/bin/sh
# Stands in for srun in a job of one task. Any other use ends the job, as scripts seldom check.
while :; do
  case $1 in
    -[nN]1 | --ntasks=1 | --nodes=1 | --ntasks-per-node=1) shift ;;
    -[nN] | --ntasks | --nodes | --ntasks-per-node) [ "$2" = 1 ] || break && shift 2 ;;
    -c | --cpus-per-task) shift 2 || exit ;;
    -c[0-9]* | --cpus-per-task=* | --cpu[-_]bind=* | --mem=* | --exclusive | --exact) shift ;;
    -u | --unbuffered | -l | --label) shift ;;
    -*) break ;;
    *) exec "$@" ;;
  esac
done
echo "squall: srun runs one task here, and cannot honour: $*" >&2
kill -KILL "$SLURM_TASK_PID"
exit 1
