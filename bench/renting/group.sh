#!/usr/bin/env bash
# The script of cloud.py's groups. A machine is a file in `machines`, and the order is in `size`.
set -euo pipefail
cd "$CLOUD/$1"

resize() {
  echo "$1" >size.new
  mv size.new size
}

case $2 in
  size) cat size ;;
  list) ls machines ;;
  grow)
    # As in a real cloud, the order stands some time before the call returns.
    resize "$3"
    touch ordering
    sleep 0.2
    rm -f ordering
    ;;
  remove)
    exec 9>lock
    flock 9
    size=$(($(<size) - $# + 2))
    resize $((size > 0 ? size : 0))
    cd machines
    rm -f "${@:3}"
    ;;
  *) exit 2 ;;
esac
