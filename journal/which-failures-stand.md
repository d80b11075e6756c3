# Which wrong failures stand, and what would stop them

This follows [the comparison with the fleet](compare-with-the-fleet.md). **No rule for second runs was changed.** The aim was to take cases out and add none, and no removal was better on the whole.
Two plain bugs were mended: [a namesake's failures were erased](bugs/namesake-erases-anothers-failures.md), and [a second outage got no patience](bugs/second-outage-gets-no-patience.md).

## How we measured

`JudgedFleet` on one simulated server, at 8d1d1bb8, with each trial behind a switch in a scratch copy of `worker/blame`. For each sound job that failed, we noted the line that let its failure stand.

Unless the table says otherwise, a mix has 1 to 10 broken machines beside 1 to 8 sound ones, of 1 to 8 slots. They break as the sweep starts, or within two jobs' lengths.
The sweep has one to four waves, and 200 jobs at most. Jobs pass in 4 s, and 0 to 75% truly fail, after 10 ms to 4 s.

| Mixes | Sound jobs failed | By which rule |
|---|---|---|
| 100 plain ones, 8,333 jobs | 6 | Three machines agree, while all seem in doubt (4) or nothing has passed (2) |
| 40 with 3 to 10 broken beforehand, beside 1 or 2 sound, 1,922 jobs | 40 | Three agree while all seem in doubt (31), or a wait for room runs out (9) |
| 15 with jobs of 70 s and 1 or 2 broken, 901 jobs | 29 | Fewer than five slow failures get no second run (K5) |
| 20 with one machine that fails every fourth test, 1,179 jobs | 15 | Another test's pass vouches for it (14), or chance (1) |

We had expected the rule of chance (K7) to matter most, as it is the one that 0.5.0 lacked. It caused one of these 90.

## Machines that agree (K6)

A sound machine counts as in doubt as soon as it hands back one true failure. And like work must run for 2 s before it counts as getting on. So in a sweep's first seconds, three quick failures can settle a job while a sound machine is about to pass its first.

| Trial | The 40 mixes above | 60 new ones, 2,667 jobs | 40 sound fleets with 95 or 100% failing |
|---|---|---|---|
| As it is | 40 | 38 | 1,099 s |
| Remove the exit for three that agree before anything has passed, for sweeps | 40 | | 1,121 s |
| Also remove the exit for a third machine that seems sound | 40 | | 1,124 s |
| Remove the exit for a fleet that is all in doubt | 19 | 35 | 2,432 s, and `aSweepThatFailsEverywhereBansNoMachine` fails |
| The first of these, and a wait of 4 s or more where all are in doubt | 17 | | 1,776 s |
| **A failed second run of a sweep keeps its lease, and asks nothing, until 4 s after that machine's first failure of that work began** | **8** | **6** | **1,102 s** |

The first two removals together took the 100 plain mixes from 6 to 4, which is too little to tell from chance. Any wait in `patienceMs` also sends the job to a fourth machine, so by reading, a sweep of slow failures would run eight times, not three.

The last row costs slow failures nothing, as their 4 s have passed. With it, `TrueFailuresTest`, `BadBuildsTest` and `BrokenMachinesTest` pass unchanged. On 50 new plain mixes it changed little: no wrong verdict either way, and 3,991 s against 3,954.
In the first 40 mixes, 19 jobs had no verdict after 15 minutes, against 10. In the 60 new ones, none had that either way. **It is not built in,** because it adds a case, and has no test of its own yet.

Counts come in lumps. Unrelated changes of timing took those 50 plain mixes from 0 to 9, all in one mix, where the last row gives 1. So compare only with the parent commit, and on many seeds. The two mended bugs left that 9 as it was.

## The others

| Bug | Trial | Gain | Cost | Why not |
|---|---|---|---|---|
| K5 | Every slow failure gets a second run | 29 to 0 | Sound fleets take 26% longer, and those with a broken machine 2.3 times as long | See below |
| K5 | Two slow failures in a row are enough, not five | 29 to 0 | 13%, and 2.3 times. `TrueFailuresTest` passes | See below |
| Only some tests fail | A pass vouches only for a failure that has run again | 15 to 0 | Sound fleets make 63% more runs, and take 55% longer | A bad build's verdict would be late |
| K7 | No rule of chance | 6 to 6 | 1% more runs on these small fleets | A bad build's verdict would be late on a large one |

The trouble with K5 is scale, by arithmetic. With 1% failing, about four of 40,000 sound machines end on two failures. No pass can follow at a sweep's end, so those jobs of up to 40 minutes could each run on eight machines.

We made no trial for three more. Each has a twin with the same record, which must fail:

- **A machine that leaves unjudged (K3)** looks like a sound one with flaky tests. Only a mark can help.
- **A false finding that was accepted (regress-3, K9).** Promise 3 makes each retry resume from it, and saves must be accepted within 3 s. On real workers, 16 of 32 sound suites still fail. Only a fresh rerun can pass them.
- **A slow machine's timeouts (K8)** look like tests that are too long, unless the fleet's measure of that machine is used.

regress-4 and regress-6 still fail on real workers too.

## What to do next

1. Build the hold of 4 s. It is one more condition in `Blame.awaitsOthers`, for a failure with no relapses, and one time in `TrackRecord`. Give it a test, and run `SeedsTest` and `bad-build.toml`. Then try again to remove the exits above.
2. Record a failure as unconfirmed unless a later pass on its machine made it stand, and have `squall failures` give one command that reruns those. That tells users of K3 and K5 to K7, though it mends none. `thoseOfABrokenMachineThatLeavesUnjudgedAreNamedForARerun` waits for it.
3. Bound the second runs at a sweep's end (K37), by one deadline in the partition. Then two slow failures can be enough, which mends most of K5.
4. For a machine that fails only some tests, compare its share of failures with the fleet's, and not its failures in a row. Only one that stands out would then pay for second runs. We did not try that.
