# Recorded checks of the promises

Models that wrote none of the code ran every node as its own process, recorded what clients sent and got under faults, and judged the record against 116 promises taken from the design and the manual.
The machine's load average was 70 to 155 on 32 cores, so the findings about time need a repeat on quiet cores.

| Commit | Runs | Calls | Broken |
|---|---|---|---|
| `af61b23f` | 10 | About a million | A drain at a paused server, since mended. The 10 s of a restart, a starved server's catching up, and epochs that skip |
| `c76cfd65` | 5 judged, 1 not | 334,000 | The 10 s of a restart. The run that was not judged showed [settings-pile-up](bugs/settings-pile-up.md) |

No run lost an acknowledged job, result, cancel or checkpoint, doubled a result, or passed a gate wrongly. About 25 promises were not judged in each, since they need power cuts, the rig or another kind of test.
The second left out ten of the audit's faults, among them the starved starts.

Four small fixes came after the second check, to the worker's saves, the time zone, run times and a deposed leader. So did the undoing of the fixes of [leases-5](bugs/leases-5.md) and [fleet-12](bugs/fleet-12.md). No recorded check has seen those.

Eleven testers who read the fixes and tried to break them found about 60 more bugs, many of them caused by a fix. Each fresh look found some, so more are likely.

## What the fixes cost in speed

`./squall rig bench --server-cpus 0-7 --driver-cpus 8-15 --measure 15s`, in turn, on an idle machine of 32 AMD EPYC cores:

| Commit | Lifecycles a second |
|---|---|
| `25e4e1a` | 144,006; 253,537; 254,687 |
| `1f314d7d` | 230,617; 246,587; 239,195 |

The median is 6% lower. The release's first run was far slower than its others, so three runs cannot settle it.
