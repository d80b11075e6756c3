#!/usr/bin/env bash
# Makes this machine a worker, now and after every boot. Run it as root, from an unpacked archive:
#
#   SQUALL_SERVERS=URL,URL SQUALL_TOKEN=TOKEN deploy/boot-worker.sh [OPTION of 'squall worker']...
#
# The worker gets every SQUALL_ variable, and those that --secret and --pass-env name. With DESTDIR
# set, files are written below that folder.
#
# Jobs are kept from the cloud's metadata service, which needs nftables. JOBS_SEE_METADATA=yes lets
# them use the machine's role in the cloud, and also read all that is in its user data.
set -euo pipefail
: "${SQUALL_SERVERS:?Set it to the URLs of the servers.}" "${SQUALL_TOKEN:?Set it to a worker token.}"
root=$(readlink -f "$(dirname "$0")/..")

settings=${DESTDIR:-}/etc/squall/worker.env

# shellcheck source=deploy/boot-common.sh
source "$root/deploy/boot-common.sh"

options=$(options_line WORKER_OPTIONS "$@")
! has_option --work-dir "$@" || options+=$'\nWORK_DIR_OPTION='
! has_option --job-user "$@" || refuse "drop --job-user. The firewall needs jobs to run as squall-job."
previous=""
variables=("${!SQUALL_@}")
for option in "$@"; do
  if [[ $previous =~ ^--(secret|pass-env)$ || $option =~ ^--(secret|pass-env)= ]]; then
    variables+=("${option#--*=}")
  fi
  previous=$option
done
make_ca_file_absolute

command -v nft >/dev/null ||
  refuse "install nftables first. Without it, jobs could read the worker's token in the user data."
firewall=$root/deploy/hide-metadata.nft
[[ ${JOBS_SEE_METADATA:-} != yes ]] || firewall=/dev/null

lines=$(variable_lines "${variables[@]}")

mkdir -p "${DESTDIR:-}"/{opt,etc/squall,etc/systemd/system}
[[ $root == /opt/squall-worker ]] || ln -sfnT "$root" "${DESTDIR:-}/opt/squall-worker"
id squall-job &>/dev/null || useradd --system --create-home --home-dir /var/lib/squall-job squall-job
install -m 644 "$firewall" "${DESTDIR:-}/etc/squall/jobs.nft"
nft --check -f "${DESTDIR:-}/etc/squall/jobs.nft" || refuse "this machine cannot load $firewall."
install -m 600 /dev/null "$settings"
printf '%s\n' "$lines" "$options" >"$settings"
install -m 644 "$root/deploy/systemd/squall-worker.service" "${DESTDIR:-}/etc/systemd/system/"
start_unit squall-worker ActiveState failed
