# Ctrl-C in an outage of over a minute cancelled none of Snakemake's jobs

Found by a model that tested the callers (callers-5).

**How it showed.** The job ran on, and the next run passed while it still wrote the output.

**Cause.** Each cancel had the client's usual minute.

**Fix.** The background process tries for a day. If it dies, [the fence](../snakemake-fence.md) still stops the old copy when the step is next submitted.

**Test.** `test_a_cancel_outlasts_an_outage_that_other_calls_give_up_on`.

**Cost.** That process stays for a day if the cluster is gone for good.
