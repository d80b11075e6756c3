"""Judges a record against the promises. It reads the record and nothing else."""
