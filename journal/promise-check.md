# Recorded checks of the promises

Models that wrote none of the code ran every node as its own process, recorded what clients sent and got under faults, and judged the record against 116 promises taken from the design and the manual.
The machine's load average was 70 to 155 on 32 cores, so the findings about time need a repeat on quiet cores.

| Commit | Runs | Calls | Broken |
|---|---|---|---|
| `af61b23f` | 10 | About a million | A drain at a paused server, since mended. The 10 s of a restart, a starved server's catching up, and epochs that skip |
| `c76cfd65` | 5 judged, 1 not | 334,000 | The 10 s of a restart. The run that was not judged showed [settings-pile-up](bugs/settings-pile-up.md) |
| `a1889290` | 15 | 776,000 | Only known issues: the three [limits of the restart rule](bugs/restart-rule-limits.md), now shown on real processes; restarts of up to 37 s; a starved server; a drain after two stalls; epochs that skip; and several of the worker's |
| `ec41ec44`, `32bf886e` | 10 | 429,000 | The limits of the restart rule, restarts of up to 20 s, and a new [skip of epochs after a trust](bugs/trusted-disk-repeats-ids.md) |
| `b9309d5a` | 11, of which 2 did not reach their end state | 583,000 | Only known issues, and restarts of up to 86 s with five clusters on eight cores. The audit gave [false breaches](bugs/audit-false-breaches.md) |
| `023c62c0` | 21 | 480,000 | The 10 s of a restart, on four cores but not on eight. A server on a quarter of a core did not catch up |
| `f32f5017` | Not counted | 428,000 | Known issues only, and a few calls that failed in a rolling restart. Every promise was judged, 16 in part |
| `b4190d78` | 10 | 184,000 | None by the checkers. A storm's slowest save took 10.6 s against 6, as in two storms before; that was not traced |

No run under load lost an acknowledged job, result, cancel or checkpoint, doubled a result, or passed a gate wrongly. The limits of the restart rule were shown by scripts aimed at them, and two of those give 404 for an acknowledged job.

The third check ran all of the audit's faults, power cuts and a storm of requeues. The fourth did not judge five promises, about hot partitions, overload and starved servers among them. It judged eleven in part, and did not try the known issues of sixteen more.
The sixth had shorter lists of faults, and did not judge 25 promises, among them those of overload, tokens, confinement and most of the worker's. It did not try the known issues.
The last was cut short. It did not judge three promises, about a long absence, a starved server and a spare, and judged 19 in part. It ran no restart with five servers, and did not try the known issues.

Eleven testers found about 60 bugs up to `a1889290`. Nine more then found over 30, of which about half were caused by fixes. The next nine found about 40, again about half in or beside fixes. Fourteen more found about 50 after `f32f5017`, about half of them caused by fixes. The last still found some, so more are likely.

Of 164 cases from the search of 0.2.0, 159 held at `b4190d78`. Two are known issues. Three need adapting, as their bugs' files say, and hold once adapted; a reviewer, a model, agreed that those still check their bugs.

30,000 seeds at `4e53e39a` had two failures: [a repair that waited five minutes](bugs/snapshot-that-never-fits.md), which was mended, and [a check that was wrong](bugs/t11-core-4.md). [Testing](../docs/testing.md#results) has the next 30,000, and the last comparison of speed.

## What the fixes cost in speed

`./squall rig bench --server-cpus 0-7 --driver-cpus 8-15 --measure 15s`, in turn, on an idle machine of 32 AMD EPYC cores:

| Commit | Lifecycles a second |
|---|---|
| `25e4e1a` | 144,006; 253,537; 254,687 |
| `1f314d7d` | 230,617; 246,587; 239,195 |

The median is 6% lower. The release's first run was far slower than its others, so three runs cannot settle it.

The same command, on another day:

| Commit | Lifecycles a second |
|---|---|
| `a1889290` | 129,978; 231,181; 232,067 |
| `567169cb` | 221,975; 206,155; 240,869 |

The median is 4% lower, which is within the spread.

And on a third:

| Commit | Lifecycles a second |
|---|---|
| `b9309d5a` | 208,492; 234,056; 255,551 |
| `df04a98c` | 234,406; 223,249; 245,399 |

The medians are the same.
