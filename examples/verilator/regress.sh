#!/bin/sh
# Builds the test bench, runs it in the image $1 over 300 seeds, and merges the coverage.
# Writes all.dat and triage/ here, and exits with 1 if a seed fails.
set -eu
image=$1
here=$(dirname "$0")

build=$(squall submit --name build --input "rtl=$here/rtl" --output obj/bench -- \
  verilator --cc --exe --build --trace --coverage -LDFLAGS -static \
  --Mdir obj -o bench rtl/fifo.sv rtl/bench.cpp)
tests=$(squall submit --name tests --product seed=1..300 --image "$image" \
  --input "bench=job:$build/obj/bench" --output coverage.dat --output-on-failure waves.vcd \
  -- ./bench '{seed}')
merge=$(squall submit --name merge --input "runs=job:$tests" --after-any "$tests" --output all.dat \
  -- sh -c 'verilator_coverage --write all.dat runs/*/coverage.dat')

squall wait "$merge"
squall fetch "$merge" --out .
squall wait "$tests" && exit
squall fetch "$tests" --state failed --out triage
exit 1
