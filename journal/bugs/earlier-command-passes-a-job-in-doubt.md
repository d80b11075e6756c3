# An earlier command passes a job that is in doubt

Round 8, cases-5. Found by a model that tested the verdicts.

**How it showed.** The command of f2ec0117 passed such a job in `wait JOB` and in JUnit. The new command passed that command's export too.

**Cause.** Only two fields that it does not know tell of the doubt, and a read did not say which release asks.

**Fix.** The Java client, and so the command, now says its API level once on each connection. On a connection that has not, the server looks through each reply that holds jobs,
and refuses by name if one is in doubt (`OlderClients`). Earlier servers pass over the new frame.

An older export is also refused by name if a sweep has `skippedFailure` and no skipped job, which only a doubt explains.

| Not chosen | Why |
|---|---|
| A field in each of the four reads | `curl` would be refused until it sent that, though its answer shows `inDoubt`. Earlier servers refuse unknown fields in JSON |
| Show the job as failed to an old command | A job never leaves a final state |

The Python client needs no refusal, since its gates ask for counts, which have had `skippedFailure` since f2ec0117. A program that reads one job's state by JSON or gRPC must heed `skippedFailure` itself.

**Cost.** For a current client, a frame of 10 bytes on each connection. For an earlier one, the server copies and skims each page of jobs, and that command cannot list a sweep while one of its jobs is in doubt.

**Tests.** `InDoubtTest.norDoesAnEarlierCommandPassIt`, `FramesTest.onlyAClientThatSaysItsLevelGetsAJobInDoubt`, `ExportTest.itHoldsAJobThatIsInDoubt` and `OlderExportsTest.aFileThatLeftOutWhichPassIsInDoubtIsRefused`.
