# An overloaded run of 0.3.0 had 200 violations that nobody traced

inherited-34. Seen by the model that [measured the capacity of 0.4.0](../past-runs/capacity-of-0.4.0.md).

**How it showed.** `bench/capacity.py` printed only their count, and deleted the report.

**Cause.** It cannot be known now. Three runs of 0.4.0 as far past capacity had none. A later one had 200, the most that a report lists, and those were [the rig's own error](rig-sees-requeues-late.md). That is the likeliest cause here too.

**Fix.** A run's digest prints each violation.

**Test.** None. The rig's error has its own.
