# Past runs: faults

How we traced the latest misses, and checks of the promises on earlier versions, as they were written at the time. [Testing](../../docs/testing.md#results) has the newest results.

## Misses of 0.6.0

- **13 calls timed out in a rolling restart (seed 9111, on bc1deb35). Not traced.** All were actions or requests for leases, in the 35 s after the first server got TERM. Eight began within 1.3 s of that signal.
  All four servers had restarted 20 s before, and the run's six cores were full. The starved run below also had timeouts just after its first TERM, and the run on 75976482 had none.
  So it may be mere slowness, or a call that was passed to the stopping server may wait too long. On nine cores of its own, the same plan failed ten calls on 1666decb. The first three were cancels of a queue, sent within a second of the restart's beginning, which timed out. So slowness is now the less likely cause.
- **Ten clients gave up in three regions (seed 9112, on bc1deb35). Not traced.** We had put five servers and their relay on six cores with a second run, and the cluster took 50 s or more to
  recover from most restarts. The clients repeat a call for five minutes, and this fault had few calm moments in that time. `cluster home` also timed out once, before any fault. Every check of jobs, results and reads held.
- **30 jobs whose epochs skipped, in the first run with power cuts (seed 9101).** The fault begins by copying each server's files to a file system of its own. A server knows a copy by its inodes,
  takes it for a restore, and may then skip epochs, as the guarantees say. The fault had not noted that for the checker. With that one note added to the same record, all 76 checks held.
- **The first power cut gave I/O errors after the remount.** Jobs' mount namespaces seem to have kept the dead file system alive, so that mounting its image again gave the same one. The fault now mounts a copy of the image.
- **A starved run (seed 9104, on acf632ad).** 47 processes shared four cores with other tests. One restarted server took 160 s to catch up, and all four took over the audit's 120 s. So the rolling restart
  went on while earlier servers were still behind, and 118 calls failed. The cluster was not healthy in time after the next fault either, which ends a run. The same plan on more cores, on 75976482, held all 76 checks.
  That shows that the answers are right, and not that a starved server catches up in time.
- **The second checker's `export`.** It compared all the values in an export's last line, which has since gained a checksum. It now compares the two counts by name.
- **Two planted breaches that it missed.** It judged a preempted job only if the attempt named the urgent job, which one that makes way for its team does not. The other breach was planted in a command that had failed.
- **Seed 10000557, on acf632ad: jobs did not end in five minutes.** The simulated user's update was meant to raise a job's memory, and set it to a few MiB. So each job that grows needed nine or ten
  doublings, on a worker of four slots. Jobs were still ending at the deadline. The update now raises it, and `MemoryGrowthTest` keeps the case.

The seeds cost 3 to 4 core-seconds each on the crowded machine. In the idle scheduling class the JVM's compiler starved too, and the first 750 took 27 minutes.

| Seeds | Commit |
|---|---|
| 10,000,000 to 10,000,249 | f2ec0117 |
| 10,000,250 to 10,002,749 | acf632ad |
| 10,002,750 to 10,003,749 | 75976482 |
| 10,003,750 to 10,004,749 | 7d7ce8e3 |
| 10,004,750 to 10,005,999 | f743c14d |
| 10,006,000 to 10,006,999 | bc1deb35 |
| 10,007,000 to 10,009,999 | 1666decb |

## Up to b773b762

A model that wrote none of the product ran and judged these, with TLS.
Each run took place once, on a crowded machine of 32 cores. So they are evidence that answers are right, and say nothing of speed.

On b773b762:

| Check | Result |
|---|---|
| The audit: 41,365 calls to four servers under 10 faults, with deletes and pipelines | All 76 checks held |
| 54,257 calls to five servers in three regions, under 7 faults. Clients followed results, read jobs that had just been changed, and used logins and limited tokens | All checks held. Each of 14 followers got every result once, and the same as a plain read gave |
| 40 new seeds of the simulation | All passed |

On the commits shortly before it, from 752973f9 on:

| Check | Result |
|---|---|
| 222,796 calls like those of the second row, to three to six servers, under 33 faults. Some faults paused servers for 0.2 to 3 s, again and again | All checks held, and no healthy worker lost a lease |
| The audit: 193,023 calls in two runs under 15 faults, one of them with a broken machine | One run held all 76 checks. **The other held 75:** three calls failed during a rolling restart. We traced that to a fault in Python's TLS, in the audit's own client |
| 24,406 calls with real jobs, checkpoints and an S3 store, under 8 faults of servers and 16 of workers | All 50 checks held |
| Two upgrades from 0.5.0, with 66,941 calls, while workers of 0.5.0 ran on | No job or result was lost. **One job started 30 s late.** Its worker's server was killed as it was granted, so the lease probably never arrived. The first run also reported changed results, since the checker took new, empty fields for changes |
| The rig: 8,400 simulated machines, while a server stuttered, a zone vanished and a server restarted | Every promise held, and no healthy machine lost a lease. **It missed seven of its limits on speed,** in a run in which the rig itself fell behind |
| Own-only and expired tokens, by JSON, gRPC, the command and Python | No action reached another person's job. Two smaller faults were found and mended: people shared their idempotency keys, and a server that started alone showed its status to an expired token |
| 562 new seeds of the simulation | All passed |

**What these runs leave out.** Only the simulation cuts power. The regions had no delay between them, and the logins came from a stand-in for a provider.
No run restored a backup, the scripts that show earlier bugs were not run, and nothing has run against Amazon S3 or a live cloud.
Of the recording programs, only the audit and the rig are in this repository. [A broken machine can still fail sound jobs](../../README.md#known-issues).

### Their misses

- **The audit's `rolling-restart`, seed 8801, on 752973f9.** One client got a true broken pipe from the server that was stopping, and then one from each of the three
  that were sound. No other client did. Python leaves the first error in OpenSSL's queue for that thread, and reports it again for other connections (CPython's issue 148594).
  A script with no Squall in it does the same on Python 3.11.17 with OpenSSL 3.6.5. Our first guess, that idle connections had been closed, was wrong: they had been used 4 s before.
  The audit's client has since been mended, and `audit/tests/test_api.py` shows the fault.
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
