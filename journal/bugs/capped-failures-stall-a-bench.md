# True failures under a cap stopped their only bench for six minutes

Found by a tester, a model, who ran 30 failing tests among passing ones under `--max-running 1`, beside a machine that could not run them. No release had the bug.

**How it showed.** The 24th ran six times, and the bench took no other job in the pauses between.

**Cause.** `Streak` made the worker doubt itself, and the passes before the streak kept it in doubt at each return, though no second opinion could come.

**Fix.** Fewer than four failures that come back, and that no other machine could run, are reported at once, and their sweep is excused for a minute.

**Test.** `BadMachineTest.trueFailuresUnderACap…`.

**Cost.** One job a minute, at most, still runs twice, with a pause of a second or two. If another machine could run them but is full, they wait for it as [uncapped failures do](leases-5.md).
