"""Runs a command of the profile from this checkout, with the caller's variables unchanged."""

import runpy
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../python/src"))
runpy.run_module("squall.snakemake", run_name="__main__")
