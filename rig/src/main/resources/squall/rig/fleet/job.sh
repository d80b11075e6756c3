# One of the rig's jobs as a real process. It sleeps in place of work, saves its progress as it
# goes or when it gets USR1, and resumes from its checkpoint. Times are in milliseconds.
# shellcheck shell=sh
total=$1 first_save=$2 save_every=$3 header=$4 filler=$5 more_filler=$6 output=$7 exit_code=$8
restart=$9
exec 2>/dev/null
# A small host runs a thousand of these scripts, so they start few processes, and load no locale.
export LC_ALL=C

read_clock() {
  read -r now _ </proc/uptime
  now=${now%.*}${now#*.}0
}

save() {
  {
    printf '%s%08x%s' "$header" "$worked" "$filler"
    [ "$more_filler" = 0 ] || head -c "$more_filler" /dev/urandom
  } >"$SQUALL_CHECKPOINT.new" && mv "$SQUALL_CHECKPOINT.new" "$SQUALL_CHECKPOINT"
}

worked=0
[ -f "$SQUALL_CHECKPOINT" ] && worked=$((0x$(head -c 32 "$SQUALL_CHECKPOINT" | tail -c 8)))
trap : USR1
if [ "$worked" -gt 0 ] && [ "$restart" -gt 0 ]; then
  sleep "${restart}e-3" &
  until wait $!; do save; done
fi

while [ "$worked" -lt "$total" ]; do
  step=$((total - worked))
  if [ "$save_every" -gt 0 ]; then
    to_save=$((save_every - (worked - first_save + save_every) % save_every))
    step=$((to_save < step ? to_save : step))
  fi
  read_clock
  began=$now
  sleep "${step}e-3" &
  if ! wait $!; then
    kill $!
    read_clock
    slept=$((now - began))
    step=$((slept < step ? slept : step - 1))
  fi
  worked=$((worked + step))
  [ "$save_every" -gt 0 ] && [ "$worked" -lt "$total" ] && save
done

printf %s "$output"
exit "$exit_code"
