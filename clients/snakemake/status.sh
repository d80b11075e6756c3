#!/bin/sh
PYTHONPATH=$(dirname "$0")/../python/src exec python3 -m squall.snakemake status "$@"
