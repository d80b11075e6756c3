"""The clients, workers and faults of an audited run."""
