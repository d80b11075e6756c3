# More load, less work

## The problem

`release-day-short.toml` at x1 is past the capacity of three servers of 4 cores. At 25e4e1a they refused 31,000 to 44,000 jobs, and the median submission
took 0.2 to 0.3 s. At 0.3.0 they refused over 540,000, and it took over 40 s. They accepted fewer single jobs than at half that load.

We reproduced it on three servers of 2 cores. Every 10 s we took each thread's CPU and the calls by outcome, and a temporary log line gave each queue's waits.
We did not bisect, so the commits below were found by reading.

## Four causes

| Cause | How we knew | The rule now |
|---|---|---|
| A client sends a copy of a call to another server after each silent second. Since about 2eb9e7c7 it withdraws none. Once a queue was a second long, calls were carried out up to three times, which kept it long | 25e4e1a counted 3,400 to 8,700 cancelled submissions a second, and 0.3.0 none. In 0.3.0 far more calls succeeded than jobs were accepted | A call that has waited 250 ms goes behind fresh ones. This needs nothing of the client |
| A call left the window after 200 ms, so a loop began 480 a second however slow the partitions were. The round did not notice, since it passes their backlog. This fault is older; the copies, which are cheap to apply, probably hid it | With only the first cause mended, calls took 2.2 s inside the server while rounds took 40 ms. Workers reconnected in a storm | A call keeps its place for four times as long as entries now take |
| Since 0f484b70 a replica saves after 125 ms of applying, by the wall clock. A saturated server so saved the most, though only the last save before a flush shortens a replay | The store's thread and compaction took twice their CPU at 25e4e1a | At most one such save in the 5 s between flushes |
| 25e4e1a left heavy readers unread, which was a bug. Once that was mended, reads took the CPU that submissions had had | At x0.5 it answered 499 reads of 824,127, and refused none | Heavy readers get a sixteenth of their window while submissions are late. The rest of their reads are refused |

Hints also grow, from 1 s to 6 s on average, so that refused callers come back at about 500 a second to each loop.

## What each change gains

Three servers of 2 cores with TLS and their data in memory. One run each, on a host that other work kept very busy, so a tenth means nothing.

| At x0.5: 425,000 single jobs offered | Accepted | Reads answered | Longest requeue | Healthy leases lost |
|---|---|---|---|---|
| 25e4e1a | 270,000 | 499 | 41 s | 0 |
| 0.3.0, with the rig behind | 160,000 | 459,000 | 43 s | 0 |
| Newest first, and all reads yield | 201,000 | 17,000 | **86 s** | **11,191** |
| That with a window of 384, and the rig behind | 252,000 | 7,000 | **98 s** | **1,056** |
| Fresh first, the window follows the entries, longer hints | 275,000 | 314,000 | 39 s | 0 |
| That with a window of 256 | 290,000 | 232,000 | 51 s | 0 |

The window of 256 cost five checkpoints of six, so it stays at 96.

| At x0.35: 298,000 offered | Accepted | Jobs refused | Median | Reads answered, and timed out |
|---|---|---|---|---|
| 25e4e1a | 298,000 | 20,000 | 69 ms | 398,000, 178,000 |
| All but the rule for saves | 255,000 | 98,000 | 1,261 ms | 139,000, 14,000 |
| That, and clients withdraw their copies; the rig behind | 266,000 | 111,000 | 1,420 ms | 148,000, 10,000 |
| In place of that, in a lasting overload late calls are refused at once | 265,000 | 198,000 | 314 ms | 182,000, 8,000 |
| **All four rules** | 297,000 | 78,000 | 149 ms | 209,000, 7,000 |
| All four, and heavy readers left unread in place of refused; the rig behind | 298,000 | 55,000 | 153 ms | 212,000, 343,000 |

`rising-load.toml`, on three servers of 1 core, in jobs accepted a second. No run lost a lease, or took over 32 s to requeue.

| Offered a second | 800 | 2,000 | 4,000 | 6,000 |
|---|---|---|---|---|
| 0.3.0 | 569 | 500 | 1,135 | 1,333 |
| **All four rules,** two runs | 801, 802 | 1,071, 1,248 | 1,298, 1,481 | 1,578, 1,465 |
| Without fresh first, and so without readers yielding early | 650 | 657 | 1,080 | 1,036 |
| Without longer hints | 783 | 1,221 | 1,313 | 1,392 |
| Late calls refused at once, two runs | 802, 783 | 1,231, 1,527 | 1,682, 1,946 | 1,672, 2,072 |

A server of one core is still compiling for most of this run, which flatters the later rungs. So its gate catches 0.3.0 only narrowly, at 88%.
`LastingOverloadTest` shows the rules on simulated time, and `bench/overload.py` compares releases.

## On an idle machine

`bench/overload.py --full`: x1 on three servers of 4 cores, on a 32-core AMD EPYC, in turn. 850,778 single jobs were offered. The rig kept up,
no promise broke, and no healthy machine lost a lease.

| Three runs | 0.3.0 | With these rules |
|---|---|---|
| Single jobs accepted, thousands | 280, 280, 309 | 851, 823, 851 |
| Jobs refused at least once, thousands | 833, 855, 769 | 62, 199, 76 |
| Median submission | 42 s, 43 s, 42 s | 70 ms, 437 ms, 84 ms |
| Longest requeue, s | 45, 56, 54 | 36, 47, 45 |
| Checkpoints' p99, s | 41, 48, 49 | 6.6, 19, 6.5 |
| Reads answered, thousands | 824, 854, 924 | 982, 532, 788 |
| Reads neither answered nor refused, thousands | 35, 13, 7 | 106, 19, 83 |

`bench/overload.py`: servers of 2 cores at their capacity and at 2.5 times that, side by side, at 2481b886. Again the rig kept up, no promise broke
and no healthy lease was lost. The host took CPU away, less in each run than in the one before, which favours the new code.

| Three runs | 0.3.0 at x0.2 | At x0.5 | These rules at x0.2 | At x0.5 |
|---|---|---|---|---|
| Single jobs accepted, thousands | 140, 170, 170 | 74, 113, 124 | 170, 170, 170 | 258, 272, 375 |
| Jobs refused at least once, thousands | 87, 20, 18 | 522, 473, 432 | 7, 7, 4 | 291, 298, 230 |
| Median submission | 4 s, 32 ms, 20 ms | 45 s, 42 s, 41 s | 35, 28, 15 ms | 20 s, 18 s, 2.4 s |
| Goodput, % | 96.9, 97.3, 97.3 | 73.8, 87.6, 89.3 | 97.3 each | 96.6, 96.5, 97.2 |
| Longest requeue, s | 34, 36, 36 | 37, 46, 43 | 36, 37, 34 | 55, 38, 34 |
| Reads answered, thousands | 212, 295, 299 | 180, 308, 361 | 285, 290, 300 | 37, 38, 49 |
| Reads neither answered nor refused, thousands | 22, 8, 5 | 170, 97, 56 | 5, 1, 3 | 83, 77, 37 |

With one server dead the new code accepted 1,139, 1,166 and 2,222 jobs a second at x0.5, against 1,000 at x0.2. For 0.3.0 that figure was about 3,000.
It counts the release's batches of 1,000 too, and must be mostly those, as it comes to more than all the single jobs of the run.

## Wrong guesses

- **That the window was too small.** 96 calls in 200 ms matched what two survivors accepted almost exactly. A larger one made everything else worse.
- **That newest first would be enough.** Alone it lost leases that 0.3.0 kept.
- **That the store's thread, whose priority is low, held up applying.** A log line for that never appeared.
- **That the check of tokens was at fault.** We changed nothing there.

## What is left

- **More jobs are refused than at 25e4e1a.** Refusing a read over gRPC costs a good part of answering it, and 25e4e1a did neither. Its client also withdrew
  an attempt after 3 s, before a refusal at 4 s could reach it. We kept the refusals: a caller who hears nothing cannot back off.
- **More reads go unanswered at x1 than in 0.3.0.** We did not trace when. The ration of refusals is the suspect.
- **Refusing late calls at once** accepts about a quarter more in a deep overload, but doubles the jobs refused in a mild one. It was left out.
- **A restart may replay up to 5 s of unsaved work** for each partition, where it was 125 ms of applying. We did not time a restart under full load again.
- The longest requeue is still over the gate's 45 s in some runs. Where we looked, its p99 was 33 s, so the rest is probably the rig's reads of 150,000 orphans.
