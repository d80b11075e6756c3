"""The part of the audit that `./squall selftest` runs."""
