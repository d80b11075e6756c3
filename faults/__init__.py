"""Tests on real processes, each in a network of its own. See README.md."""
