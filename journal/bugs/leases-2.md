# One paused worker failed an innocent job

Found by the models that searched 0.2.0 for bugs.

**How it showed.** One worker was paused past its lease six times. The job was failed unrun, despite its retries: "The last 6 machines that ran this job vanished".

**Cause.** The servers count leases that ran out, and the worker took that count for machines.

**Fix.** `Losses` counts a name once. The exception is the worker's own name, for leases that this process did not outlive: so a job that reboots a machine with a fixed `--name` still fails at six.
Forgiving every loss that its holder outlived was ruled out, as a job that stalls each machine for a minute would never end. For the same reason 30 losses in a row fail a job, wherever they were.

**Tests.** `LossesTest`.

**Cost.** A worker that is restarted under the same name after six stalls cannot tell that from six reboots, and fails the job. A job that kills a few machines with fixed names may kill each several times before one has seen six.
