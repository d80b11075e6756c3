#!/bin/sh
# Prints the number of test cases that each module ran, and their sum.
set -eu
cd "$STORE/counts"
awk '{ print FILENAME, $1; sum += $1 } END { print "total", sum }' test_*
