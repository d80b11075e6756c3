"""Drives real clusters from outside, for the audit, the fault tests and the clients' tests."""
