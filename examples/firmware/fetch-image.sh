#!/bin/sh
# The setup script: it runs once on each machine, in the folder that becomes $SQUALL_SETUP_DIR.
set -eu

curl -fsS --user-agent "$SQUALL_WORKER" -o image.tar "$LAB/images/1042.tar"
tar -xf image.tar
