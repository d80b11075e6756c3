#!/usr/bin/env bash
# Makes this machine a worker, now and after every boot. Run it as root, from an unpacked archive:
#
#   SQUALL_SERVERS=URL,URL SQUALL_TOKEN=TOKEN deploy/boot-worker.sh [OPTION of 'squall worker']...
set -euo pipefail
: "${SQUALL_SERVERS:?Set it to the URLs of the servers.}" "${SQUALL_TOKEN:?Set it to a worker token.}"
root=$(readlink -f "$(dirname "$0")/..")

if [[ $* == *[\'\"\\$'\n']* ]]; then
  echo "boot-worker.sh: options cannot hold quotes, backslashes or line breaks." >&2
  exit 2
fi
options=""
for option in "$@"; do
  options+="\"$option\" "
done

[[ $root == /opt/squall-worker ]] || ln -sfnT "$root" /opt/squall-worker
id squall-job &>/dev/null || useradd --system --create-home --home-dir /var/lib/squall-job squall-job
mkdir -p /etc/squall
install -m 600 /dev/null /etc/squall/worker.env
cat >/etc/squall/worker.env <<SETTINGS
SQUALL_SERVERS=$SQUALL_SERVERS
SQUALL_TOKEN=$SQUALL_TOKEN
WORKER_OPTIONS='$options'
SETTINGS
install -m 644 "$root/deploy/systemd/squall-worker.service" /etc/systemd/system/
systemctl enable squall-worker
systemctl restart --no-block squall-worker
