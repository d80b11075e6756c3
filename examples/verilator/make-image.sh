#!/bin/sh
# Writes busybox.tar, an image that holds only BusyBox, with no registry.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

mkdir -p "$work/root/bin"
cp "$(command -v busybox)" "$work/root/bin"
for name in $(busybox --list | grep -vx busybox); do ln -s busybox "$work/root/bin/$name"; done

umoci init --layout "$work/layout"
umoci new --image "$work/layout:busybox"
umoci insert --rootless --image "$work/layout:busybox" "$work/root" /
skopeo --insecure-policy copy --quiet "oci:$work/layout:busybox" oci-archive:busybox.tar
