# Past runs: faults

Checks of the promises on earlier versions, as they were written at the time. [Testing](../../docs/testing.md#results) has the newest results.

## Misses up to b773b762

- **The audit's `rolling-restart`, seed 8801, on 752973f9.** One client got a true broken pipe from the server that was stopping, and then one from each of the three
  that were sound. No other client did. Python leaves the first error in OpenSSL's queue for that thread, and reports it again for other connections (CPython's issue 148594).
  A script with no Squall in it does the same on Python 3.11.17 with OpenSSL 3.6.5. Our first guess, that idle connections had been closed, was wrong: they had been used 4 s before.
  The audit is unchanged, so it can raise this alarm again.
- **1,776 results "changed" in the first upgrade from 0.5.0.** The checker hashed each result's whole JSON, which has more fields after the upgrade. States, outputs and exit codes were
  compared apart, and were right. A second upgrade, with empty fields left out of the hash, showed no change.
- **One lost attempt at a healthy worker, in the second upgrade.** The job was submitted 0.7 s before its worker's server was killed. It takes no time to run, yet its first attempt
  gave no result, and the second passed 32 s later. The job kept no record of its starts, so we cannot prove that the grant never arrived.
- **A run of 500 seeds on b773b762** was stopped by its time limit before it gave a count. The first 40 were run again, and only those are counted.

The checker of followers and reads saw each of ten breaches that we planted in one of its records.

## Between 0.5.0 and regions

These are of 19ded2e7, unless a row says otherwise. They ran once each on a busy machine of 32 cores. A model that wrote none of the product ran and judged
the recorded calls, with TLS in all runs but one.

| Check | Result |
|---|---|
| 22,447 recorded calls to four servers, under 3 faults of servers | All 76 checks held |
| 11,939 recorded calls that mixed `requeue`, `fail`, `update`, `--silence`, `exec` and cancels, under 17 faults of servers and workers | Every job ended with the right verdict. **One job that was sent elsewhere went back to its machine,** which has since been mended |
| 374,495 recorded calls in nine runs on slightly earlier commits, under 90 faults of servers | No job was lost, and no verdict was wrong. One job never ended after `update --require`, which is mended. **One run held 75 of 76 checks:** nine jobs with over 20 attempts had a gap in their lists, which the API allows and the audit does not |
| 126 seeds of the simulation, and over 3,000 on earlier commits | Three failed, each for a mistake in the checker that has been corrected |

No run had power cuts. The scripts that show earlier bugs were not run as a whole, and nothing has run against Amazon S3 or a live cloud.

## Version 0.5.0

These are of f05b9d56, on a busy machine of 32 cores. **They were not repeated after the last fixes of 0.5.0.**

| Check | Result |
|---|---|
| 23,032 [new seeds](seeds-of-0.5.0.md) | None lost a job. **Four failed, and are not mended:** in two a server halted on an error in replication, and in two some jobs did not end in time |
| 22,640 recorded calls to real processes, under 16 faults of servers, workers and the store | All 74 checks held. Models wrote them. The run had no TLS, overload or broken machine |
| 316 scripts that show earlier bugs on real processes | 308 held, three of them once `cluster remove --lost` was given `--config`. **Four show [known issues](../../README.md#known-issues).** Four more fail, which a model put down to the scripts. Those for overload were not run |
| An upgrade of a busy cluster of 0.4.0, with TLS, S3 and four rounds of kills | Results were whole, 17 running jobs kept their leases, and backups from before, during and after it were restored whole |

## Version 0.3.0

These are of `b4190d78`, unless they say otherwise. Since then the product has changed only in the worker's bait for links. They ran side by side on one machine of 32 AMD EPYC cores, at a load of up to 125.

    simulation/run --from 91000000 --seeds 30000 --threads 10

**Three of 30,000 seeds fail.** None loses data or gives a wrong answer. In two, a lease runs out over 3 s late after four changes of leader. In the third, the directory waits for an operator.
Both are [known issues](../../README.md#known-issues). A core runs one or two seeds a second. All 44 planted bugs were caught, each within 811 seeds.

| On real processes | Result |
|---|---|
| 184,000 recorded calls under kills, pauses, cuts, power cuts, disk faults and restores, on three and five replicas | None lost confirmed data, doubled a result or passed a gate wrongly. [The journal](../../journal/promise-check.md) says what was not judged. The known issues were not tried |
| A storm of 1.25 million jobs, in which a zone and a server vanish | Orphans were queued within 34.1 s. **The slowest save took 10.6 s,** against the manual's 6 |
| Restarts beside a dead server | 4.1 s with three servers. **With five, at `f32f5017`, 16 to 24 s.** A server on a quarter of a core did not catch up there in two minutes |
| Upgrades from `71fcb14`, `359f3ef` and `25e4e1a`, after TERM and after kills | In all six, the data opened whole and running jobs kept their leases |

Four scenarios ran once at each scale, with three servers that shared two cores. All but `zombies` were cut to at most 230 s. No run broke a promise, lost a healthy lease or lost a server unplanned, and each recovered.
They were not held to the gates on latency. Past capacity, the rig's own timers ran late, and a submission took up to 112 s with its repeats.

| Scenario | Scale | Machines | Running at the peak | Longest requeue |
|---|---|---|---|---|
| `zone-squeeze` | 0.15 | 6,000 | 150,000 | 34.1 s |
| The same, past capacity | 0.5 | 20,000 | 446,000 | 39.7 s |
| `release-day` | 0.05 | 2,000 | 50,000 | 33.2 s |
| The same, past capacity | 0.25 | 10,000 | 221,000 | 39.5 s |
| `poll-storm` | 0.33 | 660 | 10,600 | |
| `zombies` | 0.1 | 200 | 4,000 | |

`./squall rig bench --server-cpus 0-7 --driver-cpus 8-15 --measure 15s` ran in turn on an idle machine. Version 0.2.0 gave 137,000, 214,000 and 215,000 lifecycles a second, and `4e53e39a` gave 203,000, 194,000 and 201,000.
The median is 6% lower.

## Version 0.1.0

### On separate machines

Three servers and the rig each had a VM of 4 cores, with TLS. The load was `scenarios/steady.toml`: 2,000 machines, 1,000
submissions a second and 40,000 running jobs. In one run, with gRPC for workers and code no newer than `359f3ef`, these faults came from outside, one after another:

| Fault | Submissions' worst p99 around it |
|---|---|
| Power loss on one server, back after 12 s | 0.9 s |
| Power loss on all three, back after 40 s | 59 s: they waited, and were then saved |
| One server silently cut off for 50 s | 1.1 s |
| One server's disk capped at 20 operations a second for 45 s | 1.7 s |
| One machine destroyed, and an empty one started in its place | 1.1 s |

No promise was broken. All 519,710 accepted jobs ended with one result, and no healthy machine lost a lease.

### A starved server

Three servers ran `zone-squeeze.toml`. With the zone lost and one server dead, busy loops took the cores of a second, which every majority
needed. Each row is one run, on code no newer than `359f3ef`. No promise broke, and no healthy machine lost a lease.

| Servers | Scale | Busy loops | Requeue, p99 and longest | Longest submission |
|---|---|---|---|---|
| 2 cores each, on one machine, no TLS | 1 | 12, for 75 s | 33.2 s, 38.7 s | 2.4 s |
| VMs of 8 cores, TLS | 2, which is past their capacity | 24, for 40 s | 38.0 s, 58.9 s | 7.0 s |

The longest is when the rig saw the last orphan queued, so it includes reading them all back from that slow cluster.

### Zombies and overload

Both scenarios ran at full size, each with three servers and the rig on one VM of 8 cores, without TLS. Neither broke a promise, and no
healthy machine lost a lease. Neither is meant to meet the gates: frozen machines lose work, and a flood is refused.

| Scenario | Result |
|---|---|
| `zombies.toml` | All 148,230 jobs ended with one result, and 7,242 stale reports were rejected |
| `overload.toml` | Of 18.2 million jobs offered, 2.2 million were accepted and the rest refused with a hint. The small submitter was never refused, and no server took over 2.6 GiB |

## At 0.4.0

| Check | Result |
|---|---|
| 32,100 [new seeds](seeds-of-0.4.0.md) | None lost a job. **13 failed:** one by a repeated epoch, which is mended, ten by a slow verdict on a broken machine, and two by the simulation's own faults |
| `simulation/plant-bugs` | All 54 were caught |
| 571,000 [recorded calls](../promise-check.md) to real processes under faults, in four runs | The five promises held, and no job passed wrongly. **A broken machine failed 7 of 2,220 tests, and starved servers were too slow to return** |
| `tools/try_upgrade.py` from seven earlier releases, after TERM and after kills | Results were whole, and running jobs kept their leases |

## The rules of verdicts

These ran once each on a busy machine of 32 cores. They are of 359c91a9, unless a row names another commit. A model that wrote none of the
product ran and judged the recorded calls, all with TLS.

| Check | Result |
|---|---|
| 87,111 recorded calls to four servers, under 8 faults of servers, 35 lost machines and a broken machine | All 72 checks held |
| 20,552 recorded calls while a cluster of 0.5.0 was upgraded, under 24 faults and a failing MinIO | All 50 checks held. The longest requeue took 31 s, and a worker that stayed on 0.5.0 lost no lease |
| 190,057 recorded calls with files, floods and restores, on 36e3d034 | All 72 checks held |
| 84,764 recorded calls while one server's clock was wrong by up to 40 days, on 83243568 | All 50 checks held |
| 173,994 recorded calls across an upgrade, on ca13af19 | **67 of 72 checks held.** Two failed for bugs of 0.5.0, before the upgrade. Three failed because only workers of 0.5.0 were left for jobs with reports |
| 2,000 new seeds of the simulation | None failed. Of 11,802 on earlier commits, 49 showed one bug that is now mended, and **one shows a [known issue](../../README.md#known-issues)** |
| 316 scripts that show earlier bugs on real processes, on 75b197cc | 299 held. Five more hold once their worker has `--no-cleaner`. **Five show known issues or [limits](../../docs/limits.md), and seven fail for other reasons.** Those seven are put down to their scripts or the crowded machine, and only two were confirmed to fail on 0.5.0 too |

No run had five replicas or power cuts. The scripts for overload were not run, and nothing has run against Amazon S3 or a live cloud.
