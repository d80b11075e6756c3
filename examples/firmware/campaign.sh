#!/bin/sh
# Runs every test, shows what broke, tries all on the mended firmware, and gates the release.
# It needs `squall` on the PATH and the lab's address in $LAB, and writes report.xml.
set -eu
# --file ships a file under its own name if its path is absolute.
here=$(cd "$(dirname "$0")" && pwd)

sweep=$(squall submit --name firmware --queue firmware-nightly --each "$here/tests.csv" \
  --file "$here/run-test.sh" --file "$here/fetch-image.sh" \
  --setup ./fetch-image.sh --keep-log always \
  --env LAB --secret LICENCE_KEY --retry-on 75 --memory 128M --timeout '{limit}' \
  -- ./run-test.sh '{test}' '{firmware}' '{steps}')

squall wait "$sweep" || squall failures "$sweep"

candidate=4.2
if ! squall wait "$sweep" --where firmware=$candidate; then
  # A new build must pass every test, not only those that the last one failed.
  candidate=4.3
  # --reuse: the setup fetches only the simulator, and each job gets its firmware from its row.
  squall rerun "$sweep" --where firmware=4.2 --state succeeded,failed,cancelled \
    --set firmware=$candidate --reuse
fi

verdict=0
squall wait "$sweep" --with-reruns --where firmware=$candidate || verdict=$?
squall results "$sweep" --with-reruns --where firmware=$candidate --format junit >report.xml
exit $verdict
