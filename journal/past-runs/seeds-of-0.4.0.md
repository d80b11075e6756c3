# The simulation's run for 0.4.0

No seed had been used before. They ran on a shared machine of 32 cores, at about 1.6 core-seconds each.

| Product code | From | Seeds | Failed |
|---|---|---|---|
| dce1f3f3 | 120000000 | 4,335 | 1 |
| a471fbd0, the release's | 120010000 | 6,702 | 3 |
| a471fbd0 | 120020000 | 17,505 | 6 |
| a471fbd0 | 120070000 | 4,821 | 3 |
| a471fbd0 | 120090000 | 3,072 | 1 |

All 54 planted bugs were caught at each of the two commits.

| Seed | Check | Cause | Whose fault |
|---|---|---|---|
| 120014144 | `BACKUP` | [A backup from before a new partition's first roll call](../bugs/backup-before-the-first-roll-call.md) repeats an epoch | The product's. It can give a wrong answer |
| 120012422, 120024142, 120030469, 120031354, 120032476, 120034005, 120072378, 120074106, 120074749, 120090306 | `RECOVERS` | [A broken machine's only victim runs 16 times](../bugs/lone-victim-runs-sixteen-times.md) | The product's. It costs time |
| 120011985 | `LEASE_LASTS` | A renewal took about 2.1 s to commit over lossy links. The lease counts from its arrival, and the check from its commit, with 2 s of slack unless a disk or a processor was slow | The check's. It is unchanged |
| 120000705 | `RECOVERS` | A submission waited behind a job with files that dawdled for five minutes. The seed leaves 4.5 KB for running jobs, so it was probably refused for memory | The simulation's patience. It is unchanged |
| 120032391 | `RECOVERS` | After a declared loss, dependants rightly waited for a waiver, and kept a submission out of a limited backlog. The simulation waives only after that submission. With an earlier waiver the seed passes | The simulation's order. It is unchanged |

Each other seed that failed `RECOVERS` passes every check when it is given 30 minutes in place of five.

Seeds on the commits before these found [six faults that are mended](../bugs/two-seeds-of-healing-and-files.md), and [one that is not](../bugs/log-outruns-a-snapshot.md).
In one more, 110003142, flaky jobs and their second runs were still getting on under a team's limit after five minutes.
