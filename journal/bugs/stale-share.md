# Early failures excuse a machine that breaks later

**Open.** In a sweep of 200 jobs on four machines, the first 100 truly fail and the next 84 pass. One machine then breaks, and its failures of the last jobs stand. With no true failures, every job passes.

**Likely cause.** A machine is compared with the share of the whole sweep that has failed. That is over half, so chance explains five failures, though the fleet's latest results all passed. Tables that are sorted by firmware have this shape.

**Not tried.** Comparing with the fleet's recent results.

The test is `faults/test_stale_share.py`.
