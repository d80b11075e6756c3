#!/usr/bin/env bash
# Runs in a server's pod before the server does, with POD and NAMESPACE set. See journal/kubernetes.md.
#
#   prepare-volume.sh VOLUME MACHINE_ID_FILE
set -euo pipefail
# shellcheck source=deploy/kubernetes/common.sh
source "$(dirname "$0")/common.sh"
machine_id=$2
cd "$1"

# A server notes its machine, so that a cluster on copied disks deletes no file of the original.
# The claim stands for the machine: it follows the volume to any node, and a copy has another.
call GET "persistentvolumeclaims/data-$POD" || fail "there is no claim named data-$POD."
field uid >"$machine_id"

# A founder's first data may reach only one disk, once. A later disk that began with it would pass
# for one that had lost nothing, whereas a blank one is known to have lost all. So its secret is
# gone before the server first starts. Each step may be cut short and done again.
[[ ! -e data ]] || exit 0
if [[ ! -e founding ]] && call GET "secrets/$POD-founder"; then
  if [[ $(field identity) ]]; then
    mkdir -p arriving
    field identity | base64 --decode >arriving/identity
    sync --file-system .
    mv arriving founding
  else
    echo "Waiting for restore.sh to send this server's data."
    until [[ -e founding ]]; do sleep 1; done
  fi
fi
if [[ -e founding ]]; then
  sync --file-system .
  call DELETE "secrets/$POD-founder" || true
  mv founding data
  sync --file-system .
  echo "This server is one of the cluster's founders."
else
  echo "This volume is blank. The server will copy its data from the others."
fi
