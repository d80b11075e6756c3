# `rerun --wait` passed a rerun that skipped the failed test

Found by a model, beside the same fault in webhooks.

**How it showed.** `squall wait S || squall rerun S --wait` exited with 0 when the rerun ended with a `--skip-on` code.

**Cause.** It counted only the rerun's own jobs, among which a skip is a success.

**Fix.** It exits with 1 if a run of a skipped test still stands as failed or cancelled, with no waiver.

**Test.** `CampaignTest.aRerunThatSkipsAFailedTestDoesNotPass`.

**Cost.** Two listings for each 500 skips of a rerun.
