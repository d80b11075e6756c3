# A machine that failed every job in some ways was never stopped

Found in the simulation by a model that tried each way to fail, with and without other work and a full fleet.

**How it showed,** in a sweep of 900 sound jobs, after 500 s:

| On the broken machine, each job | It met | Failed |
|---|---|---|
| Exits with a `--retry-on` code | 900 | 720 to 900 |
| Saves and times out, while other work passes | 381 | 358 |
| Saves and times out, with five retries | 310 | 0 |

**Cause.** Only failures that could get a second run were counted, and jobs with `--at-most-once` as a special case. Only those could bar a machine that passed other work.

**Fix.** The special case is now the rule. Each job's first failure counts, whatever its kind, in one `FailureRow` for the machine and one for the sweep. A trial that has long outlasted the failures lifts a bar, as it ends a quarantine.

**Not chosen.** To count retries too. Four jobs that wait for a board by `--retry-on` would then quarantine an idle machine.

**Tests.** `BoundedHarmTest`.

**Cost.** A sweep that truly fails in such a way, as with too little `--memory`, now [waits for full machines](failing-sweep-idles-a-new-machine.md) like any other. Jobs that save and go on by their retries do not.

**It caused assayer-7,** which a model found that tested this fix. Sixty single jobs with a misspelt `--output` quarantined the only machine with room, and sound work waited behind them.
Such failures now at most bar their sweep. Where no bar can help, a quarantine needs like work that gets on elsewhere, and ends without it. The test is `singleJobsThatAllFailSoKeepNoOtherWorkFromASoundMachine`.

Beside a full fleet, a broken machine then kept taking such single jobs, and those of a fifth sweep. It is now [barred from their queue](../compare-with-the-fleet.md#single-jobs-beside-a-full-fleet).
