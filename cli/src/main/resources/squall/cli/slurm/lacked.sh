#!/bin/sh
# Stands in for sbatch, salloc and scontrol, and as "unknown" for what bash cannot find. A call that
# matters ends the job, as scripts seldom check, and would pass without that work.
name=${0##*/}
if [ "$name" = unknown ]; then
  name=$1
  shift
  case " $SQUALL_SBATCH_FUNCTIONS " in
    *" $name "*) ;;
    *) echo "$name: command not found" >&2 && exit 127 ;;
  esac
fi
asked=$*
while [ "$name" = scontrol ] && [ $# -gt 1 ] && [ "${1#-}" != "$1" ]; do shift; done
case "$name $1 $2" in
  "scontrol show host"*) ;;
  "scontrol show "* | "module purge "* | "module list "* | "module avail "* | \
    *" -V " | *" --version " | *" -h " | *" --help ")
    echo "squall: jobs have no $name." >&2
    exit 127
    ;;
esac
[ "$(readlink /proc/self/fd/7)" != "${SQUALL_SBATCH_ERRORS:-unknown}" ] || exec 2>&7
echo "squall: jobs have no $name, so this one ends at: $name $asked" >&2
echo "Remove that, or if it does not matter add --sbatch-ignore $name." >&2
kill -KILL "${SQUALL_SBATCH_PID:-0}"
exit 1
