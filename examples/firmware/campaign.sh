#!/bin/sh
# Runs every test, shows what broke, tries those on the mended firmware, and gates the release.
# It needs `squall` on the PATH and the lab's address in $LAB, and writes report.xml.
set -eu
here=$(dirname "$0")

sweep=$(squall submit --name firmware --queue firmware-nightly --each "$here/tests.csv" \
  --file "$here/run-test.sh" --file "$here/fetch-image.sh" --file "$here/upload-log.sh" \
  --setup ./fetch-image.sh --finally ./upload-log.sh \
  --env LAB --secret LICENCE_KEY --retry-on 75 --memory 128M --timeout '{limit}' \
  -- ./run-test.sh '{test}' '{firmware}' '{steps}')

if ! squall wait "$sweep"; then
  squall failures "$sweep"
  squall rerun "$sweep" --set firmware=4.3
fi

verdict=0
squall wait "$sweep" --with-reruns || verdict=$?
squall results "$sweep" --with-reruns --format junit >report.xml
exit $verdict
