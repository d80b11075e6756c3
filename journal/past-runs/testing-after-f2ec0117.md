# Evidence on the commits just after f2ec0117

These runs stood in [the manual](../../docs/testing.md#results) until later ones replaced them. "The final code" is 1666decb, whose changes are in b3a8f029.

## Recorded calls

These three runs are of bc1deb35, which lacks only one small fix to the worker, with TLS. Together they kept twelve cores fully busy.

| Run | Result |
|---|---|
| The audit: 46,414 calls to four servers, through four power cuts, a rolling restart, and a backup that was restored twice. Users ran `update`, `requeue`, `fail` and `exec`, used limited tokens and followed results, while 31 machines were taken away | **75 of 76 checks held.** Of 7,750 calls during the rolling restart, 13 had no answer in 5 s. We have not traced why |
| The audit: 72,465 calls to five servers in three regions, 30 to 80 ms apart, through four power cuts and two losses of a region | **74 of 76 held.** One command timed out. Ten clients, which wait 1.5 s for each answer, gave up on a call after five minutes. The servers were short of cores, but we have not shown that to be the only cause |
| A second checker: 20,671 calls with real jobs and an S3 store, under 6 faults of servers and 21 of workers. A backup was then restored, and its jobs ran to their end | All 50 checks held |

We repeated the two audits on the final code, 1666decb, each with cores of its own. The regions held all 76 checks, in 50,665 calls.
The other held **75 of 76**, in 46,228 calls: **ten calls again failed in the rolling restart,** so that is probably a fault of Squall's.

These are of earlier commits:

| Run | Commit | Result |
|---|---|---|
| 150,104 calls to three servers with no TLS, through old disks, a cut and a change of servers. Suites owed failed cases | 7d7ce8e3 | All 76 checks held |
| 114,017 calls like those of the first run | 75976482 | All 76 held |
| The same plan on four cores that other work also used | acf632ad | **73 of 76 held.** Restarted servers took over two minutes to catch up, which is a [known issue](../../README.md#known-issues). Calls timed out, and the run ended before its power cuts and its final list of jobs |
| 71,447 calls like those of the second run | acf632ad | 75 of 76 held. The other failed by a mistake in the audit, and held once that was corrected |
| 28,165 calls like those of the third run | acf632ad | 49 of 50 held. The other failed by a mistake in the checker, and held once that was corrected |

The checks can fail. With the servers' syncs to disk switched off, a power cut lost acknowledged work, and the audit recorded that the cluster did not recover. Of 44 breaches that we planted in the second checker's record,
it saw 42 at once. One miss was a gap in a check and the other a badly planted breach, and it now sees both.

## The simulation

We ran 10,000 new seeds, from 10,000,000 on. The last 3,000 ran on the final code, and all passed.
Of the others, on six earlier commits, **one failed.** The simulation had given one worker more work than it could do in the time allowed, and has been corrected.

## Earlier bugs

On f2ec0117 we ran 358 scripts that each show an earlier bug on real processes, and 318 held as written. Another 33 held after a step of the upgrade, with a corrected script,
or when repeated on less crowded cores. Four show stated [limits](../../docs/limits.md), and two show known issues. **One found that a lost machine's jobs waited 73 s, far past the servers' capacity.**
After the fix it gave 59.5 s in one run, and no verdict in another.

Of the 109 scripts for the worst bugs, 77 ran again: 47 on 18fa859b and 30 on bc1deb35. All but two held. One of those shows a limit.
In the other, a job with no image failed because the worker could not set up its view of the files. **We have not traced that error,** but since 1666decb it counts against the machine and not the job.

## Releases and upgrades

On aaa68523, which lacks only the last two fixes to the worker, `StoredByReleasesTest` opened the recorded data of ten earlier versions and of 0.6.0. Each gave the answers that its version had given.
On that commit `./squall demo` passed in a fresh clone. So did a campaign of 400 jobs from the archives alone, in which a worker and a server were killed.

On 5106163e, `tools/try_upgrade.py` upgraded three live servers from each of nine releases, after TERM and after KILL, and lost no result. Running jobs of 0.4.0 and 0.5.0 kept their leases.
Earlier workers are refused, so their jobs ran once more. Using the command and the Python client of 0.5.0 on the new servers showed two bugs, which are mended.
