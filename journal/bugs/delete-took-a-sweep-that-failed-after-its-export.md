# `delete --from` took a sweep whose verdict had turned since its export

operator-4. Found by a model that tested the operator's tools.

**How it showed.** A stalled worker told of a failed case after its rerun was cancelled and exported. The only record then said that the test had passed.

**Cause.** The delete compared only reruns and waivers.

**Fix.** It also compares the count of jobs that were cancelled after a failure. `export` and `delete` wait while such a worker may yet answer.

**Cost.** They can take up to a lease longer, right after such a cancel.

**Test.** `OneVerdictTest.aFailureThatIsHeardAfterAnExportKeepsItsSweep`.
