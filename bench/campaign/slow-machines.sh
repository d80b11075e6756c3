#!/usr/bin/env bash
# Prints a scenario that shows what slow machines and hung jobs cost the release's last result.
#
#     bench/campaign/slow-machines.sh corvane-ordered slow 1 > run.toml
#     ./squall rig run run.toml --scale 0.025 --speed 30 --lease 5s --until release --server-count 1
#
# The arguments are corvane-ordered or corvane, a variant, and a seed. The variants are:
#
#     sound       nothing is wrong
#     slow        2% of the machines are five times slower
#     rough       estimates are off by a sigma of 0.5
#     hung        one test in 10,000 hangs
#     hung-last   one in 20 of the tests that end after minute 97 hangs
#
# So that three cores keep up with 1,000 machines, jobs save every 150 s and not every 30, nobody
# reads, and the harness sends a quarter as many jobs, which are longer and still fill the fleet.
# One server does, so none is restarted.
# No job fails, since the waits for second runs do not shrink with the speed.
set -euo pipefail
scenario=$1 variant=$2 seed=$3

edits=(
  -e "s/^seed = .*/seed = $seed/"
  -e 's/^warning_s = 120/warning_s = 6/'
  -e 's/^run = .*/&\ncheckpoint_s = 150\ncheckpoint_bytes = 64/'
  -e '/^name = "harness"/,/^$/{s/4900/1225/;s/min_s = 60/min_s = 300/}'
  -e '/^kind = "server_/,/^$/{s/^target = .*//;s/^for_s = .*//;s/^disk = .*//;s/^kind = .*/kind = "join"\ncount = 0/}'
  -e 's/^fail = .*/fail = 0/'
  -e '/^\[readers\]/,+1d'
)
worst=
case $variant in
  slow)
    edits+=(-e 's/^join_per_min = .*/&\nslow = { share = 0.02, factor = 5, starved = 0.5 }/')
    worst='slow = true'
    ;;
  rough) edits+=(-e 's/^estimate_sigma = .*/estimate_sigma = 0.5/') ;;
  hung) edits+=(-e 's/^name = "release"/&\nsilence_s = 300\nhang = 0.0001/') ;;
  hung-last) edits+=(-e 's/^name = "release"/&\nsilence_s = 300\nhang = 0.05\nhang_from_s = 5820/') ;;
  sound) ;;
  *) echo "No such variant: $variant" >&2 && exit 2 ;;
esac
sed "${edits[@]}" "$(dirname "$0")/../../scenarios/$scenario.toml"

cat <<END

[[event]]  # The worst case: whenever the last jobs start, a machine has just joined.
at_s = 3600
kind = "join"
count = 1
times = 20
every_s = 120
$worst
END
