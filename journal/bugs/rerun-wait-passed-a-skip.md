# `rerun --wait` passed a rerun that skipped the failed test

Found by a model, beside the same fault in webhooks.

**How it showed.** `squall wait S || squall rerun S --wait` exited with 0 when the rerun ended with a `--skip-on` code.

**Cause.** It counted only the rerun's own jobs, among which a skip is a success.

**Fix.** The counts say so if a run of a skipped test still stands as failed or cancelled, with no waiver, and every gate goes by them.

**What failed.** The first fix was in `rerun --wait` alone. A model that tested verdicts then found that `wait RERUN` and the dashboard still passed (witness-2), and that the command's own search ended with exit code 2 at a deleted original (witness-4). The partitions now work it out, and that search is gone.

**Test.** `CampaignTest.aRerunThatSkipsAFailedTestDoesNotPass`.

**Cost.** One more fold in each count of a rerun that has skips.
