# Any job read and deleted all teams' files in a folder store

The manual admitted it, and a model that listed such admissions showed it (inherited-42).

**How it showed.** One team's confined job printed another's output, and removed it.

**Cause.** Workers did not know where the store was, so confinement did not hide it.

**Fix.** A server tells its workers the store's folders along with their leases. They are looked up off the worker's loop, for at most 2 s, so that a mount which hangs holds up no job.

**Tests.** `InputsTest.aConfinedJobGetsItsInputsButCannotSeeTheStore`.

**Cost.** A job can no longer upload to such a store itself.

**A job that began before the store was set,** or while it was away, still saw it. Servers now tell of a change within a second, and `Covers` hides the folder in running jobs.
See `aJobThatBeganBeforeTheStoreWasSetCannotSeeIt` and `test_a_running_job_loses_sight_of_a_store_that_is_set_later`.

**Still open** until the worker has heard, which one that is cut off cannot. A mount that returns shows in the job at the same moment as at the worker. A cover on the empty mount point would hide the whole share, of which jobs may need the rest.

**Checked** by a model that reviewed the checks. What is open stands for a mount that returns. For a worker that is cut off, `store set` could wait a lease before anything is stored.

**Tried by hand, and it fails.** A worker was stalled, the store was set, and the first file was stored four leases later. The job read it. With the worker running, it read nothing.
The end of a lease stops no process: only its worker does, and one that is cut off must keep its jobs through an outage. So no wait is long enough.
That job's view was made before the store had a name, and nothing else of Squall's runs on its machine. Only a view that hides all but some listed folders would help, as `--image` gives, and other jobs are promised their user's files.

**Looked at again** as K18, with the idea that `store set` could refuse while a worker is silent. We did not build it. The servers soon forget a silent worker, and then cannot tell it from a reclaimed machine, while its job runs on.
To refuse for as long as any lost machine may still be running would never let a preemptible fleet set a store.
The test, which had come to assert the fault, is an expected failure again: `test_the_job_of_a_stalled_worker_reads_no_store_that_is_set_later`.
