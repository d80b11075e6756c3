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

## After 0.3.0: saves by rule, broken machines and moving servers

A model that wrote none of the product read the manual against the 116 promises. These are new, or replace one of those.

| Promise | Judged by |
|---|---|
| Only a rename is a save, also from `$TMPDIR`. A write in place fails the job, and says why | `true-saves`, `true-exits` |
| No save or exit counts once Squall kills a job, or up to a second before a shutdown | The same |
| One process gets the checkpoint signal: the one named, or the one below wrappers. No exit after it is a pass | `last-saves`, `true-exits` |
| A job that is handed back on TERM, a drain or a notice resumes from its answer, and the worker exits with 0 | `last-saves`, `outcomes` |
| A pass never outweighs a failure on a sound machine, unless the job has retries. It is then flaky | `blame` |
| A broken machine fails no sound job, under a cap too, but in the ways that the guarantees state | `blame` |
| A provisional failure ends, through any outage | `outcomes` |
| A server on a slow link is named, loses its partitions, still makes a majority, and is taken back | `slow-link` |
| Workers and commands follow servers to new addresses | `replace-all` |
| Servers that have gone back answer nobody once a caller shows a position, and the status names them | `gone-back` |
| A position stops no cluster that has lost nothing | Every fault, since every caller now shows one |
| A queue's delete needs an age, and keeps to it. `delete --from` takes only what its export holds | `outcomes` |
| Measured trouble seals saves. Result data that cannot be stored fails its job. Killed background work is named. No command leads its group | Not judged |
| A provisional failure outlives its machine, counts toward `--max-failures`, and costs little | Not judged |
| A slow link's workers move within 20 s. Dead servers are replaced with no command. A forged position stops nothing | Not judged |
| A restore or a declared loss passes no earlier gate. Without a majority, only the oldest admin token may trust | Not judged |
| Scripts and reruns that could pass untested are refused. Run times and outlooks follow one rule each | Not judged |
| Workers of 0.3.0 keep their leases through an upgrade | Not judged |

The method is [the audit](../audit/README.md). Its new jobs are built to be misled: a suite takes a killed test for a failure, saves that, and exits with 0 on its signal.
Each writes what it really did to a ledger outside Squall, and the checks compare that with what the cluster recorded.
The slow link is a relay, as the kernel had no `netem`, so it delays but loses nothing. `replace-all` changes URLs; in a run with cuts, peers' addresses are used again.

Each run had six shared cores, at a load average of 30 to 150 on 32. All but the third had `--fleet`.

| Commit | Seed, cluster, lease | Faults | Calls | Suites | Tests | Broken |
|---|---|---|---|---|---|---|
| `d319e9e8` | 102, `three`, 15 s | 2 | 34,669 | 69 | 300 | `blame`, 4 times |
| `d319e9e8` | 103, `three`, 15 s | 15 | 115,292 | 157 | 660 | `blame`, 7 times |
| `d319e9e8` | 104, `three`, 15 s | 2 | 25,505 | | | None |
| `cd0bffce` | 105, `four-tls`, 30 s | 9 | 187,057 | 394 | 1,137 | `blame`, 10 times. A restart took 13.1 s against 10. Two checks, by the audit's own fault |
| `1938a803` | 106, `five`, 15 s | 4 | 47,307 | 74 | 420 | None |
| `7ca5afbe` | 107, `three`, 15 s | 6 | 72,198 | 96 | 420 | `blame`, once |
| `80b7ab85` | 108, `four-tls`, 15 s | 6 | 106,881 | 155 | 780 | None |

The sixth took under five minutes, and the last, with the same faults, seven:

    python3 -m audit run --seed 107 --fleet --pipelines --lease-seconds 15 \
      --faults freeze empty-disk cut-off slow-link gone-back replace-all

No run lost acknowledged work or passed a job wrongly. In all, 112 machines were taken away. None of 499 saves of a killed test counted, and all 75 answers to a signal were resumed from.
A server on a slow link led nothing after 7 to 8 s, five times of five. As a control, 0.3.0 ran the same jobs on one calm server, and gave a wrong result for 13 of the 50 suites that save by renaming.

- **A broken machine failed tests that had a retry.** Its first failures stood at once, and the retries resumed from its false save, or met a flaky failure. That was 21 of 2,517 tests before `0cdd1a71`, and 1 of 1,200 after.
  A failure with a retry left still stands at once while nothing else speaks against its machine. `blame` does not excuse [that known issue](bugs/false-save-of-a-broken-machine.md), so a run can show it.
- **The same with no retry,** in a calm trial at `d319e9e8` in which the suite exited 3 s after its false save: 3 of 50 sound tests failed.
- **The slow restart** came at a load above 100, where a server took 7 s just to listen. It was not repeated on quiet cores.
- **A job that finished just as its signal came** was said to have ignored it. Its result was right.
- **The audit's own faults,** since mended: its commands' tokens lacked the pin, so the fourth run had no exports and lost only three machines. It also took a short page for a whole listing.

Only 23 of the audit's faults were run. Those of failing disk calls, long absences and starved starts were not, nor the `narrow` cluster, nor most of `conformance/`.
So of the earlier promises, these were not judged: power cuts, speed and fairness, spares, slices, preemption, the brake, the commands' gates and reports, and confinement.

## With files, healing and a rebuilt log

The promises were listed anew. These are new, and the audit gained `--files` for the first three:

| Promise | Check |
|---|---|
| A result has the files and the log of the run that it records, and a pass always has them | `outputs` |
| A run is given just what was uploaded, or the recorded files of its source | `inputs` |
| A resume has the latest accepted checkpoint, whole, also where large and small saves alternate | `stored-resumption` |
| Nothing that is needed is deleted from the store | `outputs`, which reads every file after the last fault |
| Blank machines take dead servers' places, and a slow server is named, relieved and taken back | `outcomes` |
| Leases run through elections, and no healthy worker loses one | `requeue`, `full-term`, `calm-workers` |
| A failing store fails no job; garbage goes in ten minutes; pins; a lease's rights to objects; images | Not checked here |

Each run had `three` and a lease of 15 s, at a load average of 30 to 90 on 22 cores.

| Seed | Options | Faults | Calls | Jobs with files | Broken |
|---|---|---|---|---|---|
| 211 | `--fleet --pipelines` | 10 | 197,165 | | `blame`, 7 times in 900 tests |
| 213 | `--files` too | 10 | 152,795 | 209 | `blame`, 4 times in 600. Two checks, by the audit's own fault |
| 214 | `--files`, on SeaweedFS | 14 | 74,907 | 52 | None |
| 215 | The command below, at `24849c6c` | 8 | 168,669 | 202 | `blame`, once in 780 |

No run lost acknowledged work or passed a job wrongly, and no requeue took over 17 s. Of the jobs with files, 114 wrote their outputs in more than one run, and there were 104 resumes.

    python3 -m audit run --seed 215 --files --fleet --pipelines --lease-seconds 15 \
      --faults freeze empty-disk cut-off slow-link tenth-of-cpu gone-back replace-all die-in-turn

- **Servers on old disks deleted later jobs' files.** No run showed it, since the audit's callers stop such servers at once. It was found by reading, repeated with no caller, and [mended](object-store.md#servers-that-have-gone-back-in-time).
- **All 12 breaches of `blame`** are the stated limit: a failure with a retry left stood at once on a broken machine. Eleven retries resumed from its false save, in capped sweeps, and one met a flaky failure.
  That is 12 in 2,280 tests, against 1 in 1,200 above. They come in bunches, four sweeps in all, and [it was chance](other-machines-judge.md#a-retry-that-came-too-soon).
- **The audit's own fault.** It did not know that a second run's pass stands for the retry, nor that an older provisional failure may be recorded after a later one. Both verdicts were right, and it now allows just those cases.

## With teams, reports and webhooks

The promises were listed anew from the manual, by a model that did not read the product's code. These are new:

| Promise | Check |
|---|---|
| No job starts that would take its team past `--max-slots` | `team-limits` |
| Each attempt and job is charged once, to its queue and its team | `usage` |
| A token reads no `--env` value, checkpoint or file where it may not submit | `privacy` |
| An `--at-most-once` job never starts twice | `at-most-once` |
| A failed case or an unmet plan fails its job, and counts of cases add up | `cases` |
| Each end is told to its webhook until taken, under one ID, signed, with the right `passed` | `events` |
| Shares by weight; the limit for second runs and preemption; usage, and single starts, after a delete or a restore | Not checked here |
| JUnit, long lists of cases, a retry that skips a case, `compare`; `late` events, and those after waivers or reruns | Not checked here |
| Files reached through a job's inputs; Snakemake, `--sbatch` and `Executor` | Not checked here |

The load average was 30 to 115 on 32 cores. Unless it says otherwise, a run had `--files --fleet --pipelines` and a lease of 15 s. Its faults are listed below.

| Seed | Cluster | Calls | Jobs with reports | At most once, and of those interrupted | Ends told | Broken |
|---|---|---|---|---|---|---|
| 311 | `three`, without the new checks | 149,152 | | | | None |
| 312 | `three`, 10 s, no `--fleet` | 30,350 | 37 | 31, 0 | 7 | None |
| 313 | `four-tls` | 150,991 | 111 | 58, 4 | 31 | `blame`, twice in 660 tests |
| 314 | `three` | 140,190 | 122 | 91, 7 | 37 | None |
| 315 | `five` | 178,723 | 151 | 90, 11 | 41 | None |
| 316 | `narrow`, 5 s, no options | 63,842 | | | | None |
| 317 | `three`, at `43e26ca3`, after the last fixes | 176,906 | 104 | 64, 8 | 29 | None |

| Seeds | Faults |
|---|---|
| 311, 314, 317 | Those of seed 215 |
| 312 | `kill kill-all cut-off` |
| 313 | `kill-all old-disk damaged-disk flood-under-fire callers-leave deaf-callers rolling-restart backup no-leader lost-for-good freeze-all` |
| 315 | `kill reboot-all only-copy-away cut-one-way lossy-link late-settings move-under-fire die-in-finally hung-syncs` |
| 316 | `freeze-all freeze-two ambush stutter-beside-healthy empty-disk` |

No run lost acknowledged work or passed a job wrongly. The audit's own calls are JSON, so it says little of gRPC.

- **Both breaches of `blame`** are the stated limit: under a cap, a retry resumed from a broken machine's false save. That run still had [the second run before a retry](other-machines-judge.md), which did not prevent them.
- **`usage` is exact only for attempts that a worker timed.** Doubling each charge of seed 315 would be caught in 482 of its 570 rows.
- **Two bugs that testers found meanwhile** were beyond this load: a rerun that named another queue's input files, and [a result read before its position is stored](bugs/result-read-before-its-note.md).

The same model checked the tests that had changed:

| Test | Finding |
|---|---|
| The audit's `epochs_that_ran` | Looser: one provisional failure could be recorded twice, and fail a job with a retry. A planted story passed. It is now caught |
| `LeaseRules` | Looser: after any declared loss, even a later job could be called interrupted. Now its epoch must have skipped |
| `UsageRules` | Allowed a running attempt 60 s of lag at any lease. Now a lease and 1 s; two cases with outages need up to 0.4 s of that second |
| `JobDeadlines`, for seed 101 | As strict for each accepted job. Looser in total, by the time in which a full backlog keeps a submission out. Kept, but the seed takes 316 s and would fail the old limit of 300 |
| `WebhookRules`, and teams in `StartRules` | New. They miss a pass that is told as a failure, and a limit while it changes. The audit checks both |
| `LostHistoryTest`, `GatheringTest` | IDs may have 19 characters, not 15, and saves no longer gather twice. Both follow intended changes |
| Cuts by nftables in `faults/` | As strict. With the rule that drops packets removed, `CutTest` fails |
| `LoadSheddingTest` | Back to its earlier workloads. Three of the four replaced cases were run too, and pass |

## Before 0.4.0

A model that had written none of the product listed the promises anew, from the design and the rewritten manual. It then read the last four fixes, and wrote the three mends below.
The rewrite narrowed none of the five promises. It had dropped six lesser statements, and promised too much of short leases on slow servers. These promises are new:

| Promise | Check |
|---|---|
| A retry has the last save of the try before it, and second runs of that try use no retry | `retry-saves` |
| A case that failed before a save fails the run that resumes, unless that repeats it | `saved-cases` |
| A waiver with a cursor covers just the failures before it | `waiver-cursors` |
| Servers that boot on old disks delete no earlier file for a week | `faults/`, and once by hand on three servers |

As a control, `bdef77ef` broke the first check 41 times and the second 6 times, in one short run.
The first seven runs have all 52 faults between them. All but `narrow` had `--files --fleet --pipelines`. The load average was 40 to 120 on 32 cores.

| Commit | Seed, cluster, lease | Faults | Calls | Broken, of 68 checks |
|---|---|---|---|---|
| `954013a3` | 411, `three`, 15 s | Those of seed 215 | 163,639 | `blame`, 6 times. `stored-resumption`, by the audit's fault |
| | 412, `five`, 15 s | Those of seed 315 | 205,830 | `blame`, 13 times. `usage` and `finished`, by the audit's fault |
| | 413, `narrow`, 5 s | `freeze-all freeze-two ambush stutter-beside-healthy term kill-while-starting cut-all cut-link` | 87,874 | None |
| | 414, `four-tls`, 15 s | `kill-all old-disk damaged-disk backup no-leader lost-for-good failing-reads hung-reads add-and-remove` | 126,219 | `retry-saves`, by the audit's fault |
| | 415, `four-tls`, 30 s | `flood flood-under-fire callers-leave deaf-callers rolling-restart restart-while-away starve` | 181,520 | `blame`, 3 times |
| `4ebbcafb` | 416, `five`, 15 s | `reboot-majority reboot-while-away moved-disk dwindle narrow-link new-machine backup-by-pages` | 119,218 | None |
| `e36bfdfb` | 417, `three`, 15 s | `half-core-start quarter-core-start long-absence stutter` | 261,597 | `starved-start` and `outcomes`: neither starved server caught up in two minutes, which is a known issue |
| | 418, `three`, 15 s | `freeze empty-disk cut-off slow-link gone-back replace-all kill-all backup` | 100,659 | None |
| | 419, `five`, 15 s | `kill reboot-all only-copy-away cut-one-way move-under-fire die-in-finally` | 123,047 | `blame`, 4 times |
| | 420, `four-tls`, 15 s | `kill reboot-all flood-under-fire old-disk` | 85,839 | `blame`, 3 times |

No run lost acknowledged work or passed a job wrongly. The unharmed worker lost no lease, and the longest requeue took 33.7 s, at a lease of 30.
The new checks had 900 tests that save and fail, 181 that were interrupted after a failed case, and 2,087 waivers. Of two trial runs on earlier code, one broke `blame` 4 times.

- **13 breaches of `blame` were a new bug:** a retry got [the save of a machine that was still unjudged](bugs/second-run-takes-the-retry.md). `e36bfdfb` has the mend, and showed none in 2,220 tests.
- **The other 16, in 5,520 tests,** are the stated limit: a failure with a retry left stood at once on a broken machine, and the retry resumed from its false save.
- **Two wrong passes were found by hand,** with pytest and `prove`, and [mended](bugs/case-failed-before-a-resume.md).

The audit had four faults of its own. Nobody else has checked these changes:

| Check | What happened | Now |
|---|---|---|
| `stored-resumption` | Two second runs lacked a save that was accepted only after both had ended | A provisional failure's save binds the runs that began after it was accepted, if that time was seen |
| `usage` | Two leases were taken back during elections. Their ends bore the time of sending, 1.4 s after the grant, though the lease clock had run for 3 s | The charge may follow the lease clock |
| `retry-saves` | A machine went while it stored a save, and its failure stood, as the manual says | That save is not expected |
| `finished` | A delete that had timed out landed later, so the next got 404 | The sweep must be gone, by either |

Another model read these, and found `stored-resumption` and `retry-saves` looser than they need be. The first now excuses only an attempt's last save, and the second no longer counts the last attempt.
A save whose time of acceptance was not seen is still excused, and so is a second run that lost its files.

The first model checked the tests that had changed:

| Test | Finding |
|---|---|
| `CheckpointRules` | Looser: a withheld save could overtake a later epoch's accepted checkpoint. That is now caught. It still cannot tell whether the failure stood; `ReviewsTest` and `blame` can |
| `test_an_old_disk_deletes_no_file…` | As strict. On `bdef77ef` it fails, with the file missing |
| `ObjectRules` | Unchanged for lost files. Garbage from before a branch must go once the store has aged by a week |
| A server that cannot reach its own port; the dashboard's smaller groups | Both follow intended changes. The first now needs a healthy server, and the second the same count |

The faster `results`, `export` and `compare` gave the old command's output in 31 comparisons, 11 of them on damaged or reformatted exports. So did five downloads of 600,000 jobs while servers were killed, frozen or cut off.

## What the fixes before 0.3.0 cost in speed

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
