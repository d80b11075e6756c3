"""Tries the documented interface, line by line, on real clusters."""
