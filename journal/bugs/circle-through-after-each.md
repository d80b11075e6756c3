# Two reruns waited for each other through `--after-each`

tally-4. Found by a model that checked records of requests against the promises.

**How it showed.** A sweep was rerun with the outputs of a later step, which was then rerun too. Both waited for ever.

**Cause.** `Cycles` left out the rerun's own `after_each`.

**Fix.** The search starts there too.

**Tests.** `SourceRunsTest.aRerunClosesNoCircleByItsAfterEach`.

**Cost.** It goes by sweeps, so it also refuses two whose indexes would not have met.
