# A machine is compared with the fleet

This changes when [other machines judge a machine](other-machines-judge.md). What convicts one, 16 relapses, is as before.

## The problem

`scenarios/bad-build.toml` sends four sweeps of 6,000 jobs of 1 to 8 s, of which a third fail, to 600 sound machines. Each verdict took over 90 s, against 8 s with none failing, and there were 5,500 second runs.

A sweep that starts all at once leaves every third machine with a failure that no later pass follows. Each such failure went to other machines. There it failed with no pass after it either, so five of them put that machine in doubt too.
The counts of failures in a row took no notice of how the sweep did elsewhere.

## The rule

A sound machine fails k jobs in a row with a chance of p^k, where p is the fleet's rate. `TrackRecord.explained` is the largest k for which that chance is at least 1 in 50. Those failures stand.
The old thresholds of 1, 5 and 32 failures now count from there. So on a good build, where none is explained, the protection is what it was.

| Choice | Why |
|---|---|
| Only failures that have stood count for p | Broken machines are always free, so they take most jobs. By provisional failures, many broken machines would excuse one another |
| p is taken two standard deviations low | Four failures or fewer give 0. One true failure among ten must not excuse a machine |
| p is at most a half | After a block of failing tests p is near 1, which would excuse any machine for the rest of the sweep |
| 1 in 50 | At worst it repeats p^3, or 3.7%, of a third's failures. 1 in 20 would repeat up to 11% |
| 3,600 times less if the failures began within a second of a pass | The machine must then have broken in that second |
| A failure waits while like work runs on its machine, for up to a minute and twice its length | That is free, and the sweep is not ending meanwhile. Before, only jobs that began later were awaited, so p was asked for before it was known |
| The second machine's failure settles it only if that machine has passed such work | Otherwise two broken machines could agree. It then takes three, as before |

## What was tried

The rig, with all on 4 cores of a busy machine. Times are from each sweep's start to its last result. With none failing they were 8.8, 8.3, 8.3 and 8.1 s.

| Version | The four sweeps, s | Second runs, for about 7,900 failures |
|---|---|---|
| 0.5.0, three runs | 94, 96, 94, 96; 100, 100, 99, 96; 103, 99, 96, 94 | 5,536; 5,504; 5,648 |
| 1 in 2,500 on any machine that has ever passed that work | 17, 8, 16, 8 | 14 |
| 1 in 2,500 only within a second of a pass, four runs | **33**, 9, 16, 8; 16, 8, **32**, 8; 16, 8, 16, 8; 17, 8, 16, 15 | 25; 26; 21; not counted |
| **1 in 180,000 within a second of a pass**, three runs | 8.8, 8.4, 8.2, 8.2; 9.0, 8.5, 8.2, 8.3; 8.7, 8.2, 8.2, 8.1 | 0; 0; 0 |

We had guessed that a machine with seven failures at the end would be rare enough. But p is about 0.28 when it is asked for, as the last failures have yet to stand, and a sweep meets 375 machines.
If the second run then went to an idle machine that had passed nothing, a third followed, and the bound of 10 s was missed. One second run of the longest job only just fits that bound, so it holds by being rare.

Protection, on 200 simulated mixes with 27,903 jobs: 1 to 10 broken machines beside 1 to 20 sound ones, of 1 to 16 slots, broken from the start or after 6 s, with 0 to 75% failing, caps and retries.

| Version | Sound jobs failed | Mixes with any |
|---|---|---|
| 0.5.0 | 41 | 7 |
| 1 in 2,500 after any pass, and only first runs count toward doubt | 84 | 15 |
| 1 in 2,500 only within a second of a pass, and second runs count toward doubt | 46 | 12 |
| **As built** | 57 | 12 |

Both mistakes of the first version showed only here. Ten machines that broke together near a bad sweep's end each had its last failures explained. And broken machines that met only second runs never came into doubt, so three of them agreed.
Of the 57, 50 are in five mixes with ten broken machines beside one to three sound ones, on a build of which a third or more fails. There 0.5.0 failed 37. With up to 2% failing, it is 4 against 3.

The wait for like work at first had no way out. A machine whose jobs save false findings always has some running, so real workers took 104 to 116 s to quarantine it, against about 55. It now stops waiting at 32 failures, and takes 55 to 67 s.

Forty simulated sound machines of 16 slots, and 1,200 jobs of 2 to 6 s, which fail after 4 s. One seed, with the first version:

| Failing | Seconds, before and after | Extra runs, before and after |
|---|---|---|
| 0% | 12, 12 | 0, 0 |
| 2% | 21, 12 | 2, 0 |
| 33% | 46, 12 | 226, 0 |
| 50% | 54, 14 | 305, 9 |
| 75% | 53, 15 | 467, 69 |
| 95% | 60, 29 | 1,480, 1,030 |
| 100% | 76, 82 | 2,909, 2,908 |

## When the sweep's rate no longer holds

The rate was first that of the whole sweep. So if its first half failed and the rest was sound, a machine that broke near the end had
its failures explained, and 3 to 6 sound jobs failed. In 0.5.0 none did.

| Option | Why not, or why |
|---|---|
| The machine's own run of passes | One sound machine in fifty has a run that is too long for the rate, so nearly every bad build would get some second run |
| Always the rate of the last 64 jobs | Two standard deviations below so small a sample is about half the true rate. And the latest failures have yet to stand, so near a sweep's end it would be 0 |
| **The rate of the 64 jobs before it, if the sweep's rate gives so few failures less than once in 2,500 times** | Built (`Neighbours`). Open failures on other machines count among them. It can only lower the rate |

The first two were ruled out on paper. With the third, `test_stale_share` passes on real workers, and three runs of `bad-build.toml`
each had 24,000 attempts for 24,000 jobs, as before. A rate under about 12% cannot be contradicted by 64 jobs, and explains one failure.
A simulated twin of that test passed with and without the change, for a reason that we did not trace, so we dropped it.

## What it costs, and leaves

- On a bad build, a broken machine that meets no more jobs than chance explains fails them. No rule that meets the bound can tell it from the sound machines that do the same.
- A sweep that fails everywhere gains nothing. With no pass anywhere, it looks like a fleet of broken machines, so each job still runs on three.
- Single jobs and small sweeps have no rate to go by. Many small sweeps with 2% failing still miss the aim of 0.2% of slot time.
- The code did not shrink: the worker's part went from about 1,340 lines to 1,520. Three counts became one record, and the limits on intake moved to `Restraint`. But conviction, the waits and the bars each answer a case that a test pins, and a rate replaces none of them.

## A seed that missed its deadline

At cabb879b, seed 6160198 still had 12 of 1,360 jobs left at its deadline. We had blamed its dead server. Its replay shows that the plan gave
started jobs 5.5 KB of each server's heap, so only about four ran at once. A job that waits for a second run keeps its place among them. Sweeps whose jobs all
failed held all four places for 7 to 14 s each time, and grants fell to under two a second for three minutes.

So it is the known cost of a sweep that fails everywhere, on a budget that is far below any real server's. We removed its own row and test.
That test named a seed, and stopped showing anything once workers sent one more kind of message.

## A flaky test's one retry

The audit saw a flaky test fail beside a broken machine. Under a cap, that machine failed too few jobs to be in doubt, so each failure stood at once and used the retry. The test's own failure then ended it.

| Option | |
|---|---|
| Give the retry back at the conviction | That comes long after the retry has failed |
| A second run first, judged like any other | A long flaky job would pass, go back to its machine, and run once more: twice the time |
| **A second run first. If it passes, and the retries cover the job's open failures, the failure stands** | Built. It costs the one run that the retry would have. Only a job that also fails by itself has its first machine judged |

A machine that has passed that work still gives a job's last save straight to its retry. Without that, a sound fleet passed a suite whose saved failure should have failed the retry.
The trace also showed the broken machine taking the last repeat of a try, whose save the retry gets. A machine in doubt now defers those as it defers second runs.

## Machines that break together

Ten machines that broke beside three sound ones, with a third of the sweep failing, failed 13 sound jobs of 200. We had taken that for the price of the rule. A trace of each failure that stood showed otherwise:
all 13 were second runs, which the second broken machine put down to chance. But a second run is no draw from the sweep, and a machine's earlier passes say nothing if it has broken since. **Chance now explains only a job's first failure.**

On simulated time: 150 mixes of 31,032 jobs, with 1 to 10 machines that break beside 1 to 8 sound ones, and 60 such mixes in which none breaks.

| Chance explains | Sound jobs failed | Mixes with any | The ten beside three | With none broken: runs, and seconds |
|---|---|---|---|---|
| Any failure on a machine that has ever passed that work, or a job's third | 196 | 20 | 13 | 14,587; 871 |
| A job's first or third | 149 | 19 | At least 6 | 14,621; 903 |
| **A job's first** | 171 | 16 | 0 | 14,685; 979 |

One mix accounts for 38 of the 171, and had none in the other rows. It has ten broken machines beside one sound one, with 75% failing. What is left is of three kinds:

| What stands | Its twin, which must end |
|---|---|
| 21 first failures that chance explains | A sound machine's last failures |
| Most of the rest. Three broken machines fail a job, while the sound ones are full, or are in doubt for true failures of their own | A block of tests that fails everywhere. Only a run on every machine would tell |
| A few victims of machines with one slot, which never add up to 16 relapses in time | A flaky test |

Each ends in a failure, never a pass, and is in the limits. That is a statement, and no fix.

## A machine's first long failures

A timeout, or a failure after over a minute, waited 10 s for others and then stood. So every broken machine failed four sound jobs before it came into doubt, however many it failed afterwards.
Such a failure now stays open while a job that could vouch for it is on the machine, as a quick one does. That costs no run, and the sweep cannot end meanwhile. A failure with a retry left does not wait, since the retry covers it and would start late.

On 25 mixes of 3,492 jobs that fail after 70 s, the sound jobs failed fell from 291 to 83, measured just before a last small change. Of the 83, 80 are on machines that met fewer than five jobs before the sweep ran out.
Those stand: a sound machine's last failures look the same, and to repeat them would delay every campaign by a job's length. The cost is that a long failure's verdict, and a place under a cap, wait for the machine's next job.

The audit's test beside a broken machine had been expected to fail now and then. On 60 simulated copies of its sweep, one sound job of 3,600 failed, as a first failure that chance explained. A false finding that is saved in time fails one too.
We first took both for stated limits, and let that test ask only that a failed job has met the broken machine. A second reader found that this allowed any number of them, so the strict form is back, and is still expected to fail at times.

## Tests that hang at a sweep's end

If a sweep's last tests all hang, no pass can follow to vouch for any machine, so a job may time out on eight. With 100 such tests of 1,100, a timeout of 5 minutes and 20 machines, the last result came after 2,767 s, against 515 with none hanging.

We let the third machine settle a slow failure, if it had passed that work before (017fdb66). That gave 1,567 s. But on 50 mixes with broken machines, the sound jobs that failed after a second run rose from 114 to 223.
Machines that break together near a sweep's end leave the same record, and a guess may cost time but never a verdict, so we took it back. With the two changes above it takes 3,072 s.
`BadBuildsTest.testsThatHangAtASweepsEndRunOnThreeMachinesAtMost` is expected to fail.

## Single jobs beside a full fleet

Only a sweep could be barred, so a machine kept failing single jobs that get no second run. A quarantine had been tried, and stopped all other work for one misspelt `--output`. Lanes for each kind of single job would cost the hot path.
Every lane already has a queue, so such work is barred by its queue, as is a fifth sweep. That replaces the quarantine for jobs with no second run. Other jobs of that queue wait for a trial, and the first of them to pass lifts the bar.

## Back to the protection of 0.5.0

The sections above had left the guarantees with more exceptions than 0.5.0 listed. A model that had written none of this ran the same simulated mixes on both versions, with one server to save time, and traced each wrong failure.

| Sound jobs failed | 0.5.0 | f2ec0117 | Chance narrowed, and an hour to convict | With all four changes |
|---|---|---|---|---|
| 150 mixes of 15,384 jobs: 1 to 10 broken machines beside 1 to 8 sound ones | 19 | 50 | 10 | 5 |
| 60 mixes of 4,508: one or two broken, with caps and retries | 6 | 6 | 0 | 0 |
| 30 mixes of 3,104: 4 to 10 broken beside one or two sound, with a third to 75% failing | 52 | 51 | 50 | 4 |
| 100 copies of the audit's sweep | 81 | 0 | 0 | 0 |
| 30 mixes of 1,035 jobs of 70 s | 49 | 30 | 30 | 30 |

The last row counts jobs that had no verdict after 25 minutes: one at f2ec0117, and three since. We built the changes on these same mixes.

We had guessed that the loss lay in machines that agree. **It did not: 0.5.0 failed as many jobs that way, though its guarantees did not say so.** The loss was the rule of chance, with 28 of the 50.

| Change | Why | By itself |
|---|---|---|
| Chance settles only failures that began within a second of a pass. Five slow failures get second runs, whatever the rate | Chance is a guess, and it cost verdicts. The rate still says which machines are in doubt | 28 to 0, in the first row |
| A few victims may relapse for an hour, not three minutes | With one broken machine, this was the commonest wrong failure. A sound machine seldom has four relapses, so it costs a sound fleet nothing | 16 to 4 in the first row, and 5 to 0 in the second |
| A machine lets no failure stand by agreement while like work has passed elsewhere since it last did so itself. Second runs count as such passes | A sound machine with true failures is in doubt too, and so did not get the jobs. Now the one that passed last is the first to be free, and judges the rest | 50 to 4 in the third row, with the next |
| Three machines do not settle a job that has ever passed | It no longer looks like a test that fails everywhere | Not measured apart |

The third change first left 42. The servers hear of a pass a second late, so the sound machine took its own last pass for another's, and waited with the rest. It also stalled a sweep of which 95% fail. A machine now ignores such news for 3 s.

**The cost.** Only a bad build that starts all at once still ends on time. With a second wave, some machines end on failures that began well after their last pass. Those jobs move on together, so none is ever a machine's only failure, and they run on eight machines.
Twelve mixes of 20 sound machines, with 10 to 50% failing in two waves, took 1,317 s in all on 0.5.0, 576 s at f2ec0117, and 1,113 s with the first two changes. We chose the right verdict over the early one. `BadBuildsTest.norIsItLateAfterASecondWave` is expected to fail.

The rule now depends on a machine's jobs arriving within a second, which starved servers do not manage. We ran `bad-build.toml` four times at 267842ce, on two cores that a whole selftest shared. We have no run of the older code beside these. On four cores of their own, three later runs of 731a16e8 took 8.2 to 9.6 s for each sweep, with 24,000 attempts.

| The four sweeps, s | Attempts, for 24,000 jobs | Submissions' p99, s |
|---|---|---|
| 11.3, 9.1, 9.9, 9.1 | Not counted | 1.9 |
| 19.0, 9.4, 8.9, 8.5 | 24,000 | 3.0 |
| 16.9, **74.2**, 9.1, 9.0 | 24,035 | 9.5 |
| **105.5, 93.1,** 16.6, **37.7** | 24,801 | 9.1 |

| Not built | Why not |
|---|---|
| Chance for any machine that has passed that work | All 28 were on such machines |
| No chance at all | About 190 jobs of each sweep in `bad-build.toml` would run on up to eight machines, by arithmetic |
| Three machines settle the last failures, or the hung tests | That is the trade which [was taken back](#tests-that-hang-at-a-sweeps-end): it doubles what machines that break together can fail |

The three arguments that had moved cases to the limits fared as follows.

| Case | The attack | Outcome |
|---|---|---|
| Up to four long jobs | A second run would tell. The argument is about its cost: 16 relapses of four jobs take eight times a job's length, and every sweep that ends on a true failure would be late | **It fell.** It is a known issue again, and is not mended |
| Machines that agree | The job had passed elsewhere, or a machine that passes such work had room and was not asked | **It fell in part,** and those parts are mended. The rest stands, since any fixed number of machines can all be broken. It includes a sweep's first seconds, before any job has got on |
| A slow machine whose jobs save | Excuse a timeout on a machine that the fleet [has found slow](slow-machines.md) | It stands. A block of tests that are too long leaves the same record, and would pass. Squall takes the safe side, and fails the job as a timeout |

The hour to convict showed that the simulation's check `RECOVERS` did not do as its manual said. It left second runs out of each job's five minutes, but not out of the five minutes in which some job must end. It now uses one clock for both.

## A server's fault let a broken machine's failures stand

The audit's test beside a broken machine was still expected to fail at times. Chance was one cause. To find others, we simulated its sweep while servers were killed and frozen, and one copy of 85 failed three sound jobs.
A server had gone with the sound machines' streams, so no other machine seemed to fit. Reading that path showed two more faults of the kind. In each, a wait for room ended though no machine could have been found.

| Fault | Now |
|---|---|
| A job with a retry left did not wait for machines that were out of touch. Its retry resumed from the false save. Other jobs waited 5 s, which is about what a worker takes to leave a frozen server | All wait 20 s |
| An outage of the servers counted as a wait for room, so the first answer after it let the failure stand | Time in which an inquiry goes unanswered does not count |
| The 5 s for a machine that is reconnecting began at the last answer, which may be 15 s old | They begin at the first answer that shows no other machine |

The tests are `BrokenMachinesTest.failuresWaitForAMachineThatIsOutOfTouch` and `anOutageOfTheServersLetsNoFailureStand`.
At first every failure waited those 20 s. Seed 9120066 has a server that stays dead, and a capped sweep whose failures then waited in turn, so it missed its deadline. A machine now waits so long only once for each sweep, and 5 s after that.
