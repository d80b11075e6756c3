#!/usr/bin/env bash
# Times others' submissions while tenths of a sweep of 100 million jobs are held and cancelled, by
# its first column, whose jobs lie together, and by its last, which picks every tenth job.
# Usage: actions.sh PORT [--tls]
# shellcheck source=bench/campaign/common.sh
source "$(dirname "$0")/common.sh" "$1"

beside() {
  echo "$*"
  python3 "$here/bystander.py" "$launcher" "$@"
}

start_cluster "${@:2}"
echo "warm-up"
python3 "$here/bystander.py" sleep 5
sweep=$(squall submit --product board=1..10 --product test=1..1000 --product seed=1..1000 \
  --product firmware=1..10 -- run '{board}' '{test}' '{seed}' '{firmware}')
beside status "$sweep" | tail -1
beside cancel "$sweep" --where board=4
beside cancel "$sweep" --where firmware=4
beside cancel "$sweep" --where firmware=7
beside hold "$sweep" --where firmware=2
beside release "$sweep" --where firmware=2
beside cancel "$sweep"
