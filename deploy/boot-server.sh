#!/usr/bin/env bash
# Makes this blank machine a server, as soon as the cluster has a vacancy. Run it as root, from an
# unpacked archive:
#
#   SQUALL_SERVERS=URL,URL SQUALL_TOKEN=JOIN_TOKEN deploy/boot-server.sh [OPTION of 'squall server']...
#
# The server gets the other SQUALL_ variables, and the AWS_ ones. With DESTDIR set, files are written
# below that folder.
set -euo pipefail
: "${SQUALL_SERVERS:?Set it to the URLs of the servers.}" "${SQUALL_TOKEN:?Set it to a join token.}"
root=$(readlink -f "$(dirname "$0")/..")
settings=${DESTDIR:-}/etc/squall
# shellcheck source=deploy/boot-common.sh
source "$root/deploy/boot-common.sh"

! has_option --data "$@" || refuse "drop --data, and mount that disk at /var/lib/squall."
token=$SQUALL_TOKEN
unset SQUALL_TOKEN
make_ca_file_absolute
options=$(options_line SERVER_OPTIONS --join "$SQUALL_SERVERS" --token-file /etc/squall/join.token "$@")
lines=$(variable_lines "${!SQUALL_@}" "${!AWS_@}")

mkdir -p "${DESTDIR:-}"/{opt,etc/squall,etc/systemd/system}
[[ $root == /opt/squall ]] || ln -sfnT "$root" "${DESTDIR:-}/opt/squall"
id squall &>/dev/null || useradd --system squall
install -m 600 /dev/null "$settings/server.env"
printf '%s\n' "$lines" "$options" >"$settings/server.env"
install -m 600 /dev/null "$settings/join.token"
echo "$token" >"$settings/join.token"
chown squall: "$settings/join.token"
install -m 644 "$root/deploy/systemd/squall-server.service" "${DESTDIR:-}/etc/systemd/system/"
start_unit squall-server ExecMainStatus '2|3'
