# A worker ran out of the descriptors that it kept spare

flaky-3, found by a model that traced tests which fail now and then.

**How it showed.** On a busy core, about 50 starts found no descriptor at all.

**Cause.** The check took the lowest free number for a count, and ran long before the start that it was for.

**Fix.** It counts free numbers, runs again on the thread that starts the process, and keeps 40 in place of 16. The worker then never ran out in four sweeps that had shown the fault.
This is a check and not a budget: many starts that are slow at once can still pass it together.

**Tests.** `DescriptorTest`, and `aWorkerWithFewDescriptorsRunsWhatItCanAndFailsNothing`.
