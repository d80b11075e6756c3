# What the simulation is, and what it found

## The problem

Each part had its own tests, and replication its own storms, all written by the same hand as the part. Nothing ran the real
rules, log, front and worker together, and the promises are about the whole.

## Choices

| Question | Choice | Why |
|---|---|---|
| Whose checker? | The rig's, for the five promises | One statement of the rules for simulated and real runs. It knows no retries, so a failure that uses one is passed to it as a release |
| Only what clients see? | No: also a reference copy of each partition | A lost entry or a bad save shows at the step where it happens, and not only if a client later looks there |
| All faults in every run? | No: each seed draws from one kind to all | A few kinds that meet again and again reach deeper than many that seldom do |
| How to plant bugs? | An old and a new text, compiled into a scratch folder | Nothing in the product, and anyone can read or add one. Patches came first, and went stale whenever a file moved or a nearby line changed |
| Which failure counts as a catch? | Only one of the check that the bug names | When any failure counted, five of 16 checks had never been seen to fail |
| How to reach a large fleet's modes? | The seed lowers the thresholds | Seeds with 500 workers would be too slow to run by the thousand. The first 100,000 runs had at most three, and so never entered the mode that large fleets run in |
| Simulate job timeouts? | No longer | The timer belongs to the code that runs processes, which the simulation replaces. Its check tested only the replacement |

## What it found

No run lost an acknowledged job, recorded two results or gave a stale read. The finds were at the edges, and most of them came
only after a phase was added in which one server stays broken. Healing everything at the end had hidden them.

| Find | How often | Mended by |
|---|---|---|
| A submission was refused for a full backlog, and then saved. The server that keeps the limit had not answered in time, so the caller's own server judged again | 12 of the first 10,000 seeds, 1 in 6 of which have a limit | After an answer in doubt, "unavailable" takes the place of a refusal |
| One cut link between two leaders stopped sweeps, caps and `after` for good, though each had its majority | 6 of about 150 runs with a lasting fault | A server that cannot reach one that its peers do hands its leadership over |
| The cluster called itself healthy with two of three replicas, for two seconds after a lost server was replaced. Stopping one more then took partitions down | 4 of the same runs | Healthy needs the full number |
| Idle workers stayed with an isolated server for ever, since a renewal of no leases cannot fail | Seen while reading the runs above; a scripted test then showed it | `Shepherd` sends them away |
| A leader with a stalled disk kept office for good if one follower needed a snapshot: it could neither commit nor hand over | About 1 in 3,000 seeds | It resigns |
| A leader that had just lost its majority voted a member out, and the two healthy servers could no longer elect anyone | Once | It votes a member out only while in touch with a majority of the rest |
| A sole survivor applied its whole log before the entry that commits it was synced. A crash then put other entries at those indexes. No caller had been answered from them | Once in 45,000 seeds, and only the reference copy saw it | It commits after the sync |
| A new refusal for full disks skipped the look-up of the key, so a repeat did not get its IDs | Seed 1, minutes after the change | The key is looked up first. If no leader answers, the call gets 503 with the cause and a hint |
| When all disks filled at once, a leader handed over to a server that had not noticed, and could not store its term. Nobody led, even for reads | The full-disk test, once its waits were removed | A server counts as full by its free space too, and a full leader waits half a second for that news |
| A leader below its reserve of disk kept office until a write failed, so its partitions refused submissions though the other replicas had room | Seed 57188 | After 2 s it hands over to a voter with room. Our first try did so at once, and disks that filled together were left with no leader |
| Listing cost 19 µs for each batch, however small, in selecting a range of 2^31 indexes. It was 9% of the simulation's own profile | | The range ends at the last index: under 0.5 µs |

One weakness is left as it is.

A status can be 200 ms old. Twice it said "healthy" just after a member had been voted out, so the simulation asks twice before it
breaks a server for good.

## Checks that were changed after they failed

A model that wrote none of these changes reviewed them against the promises. No person has.

| Change | Was the old check wrong? | Now |
|---|---|---|
| A returning fleet had a lease longer to be whole | No: the first limit holds on 10 of 10 seeds | Restored: all in 10 s, as well as 90% in 5 s |
| The full-disk test waits for logs and hints to settle | Only in part. Without the wait for logs, the first call gets 503 and no hint on 10 of 10 seeds; in the one traced, later calls got 429. With 1 s for hints in place of 2, 1 of 10 does | The waits are gone, and it runs on 10 seeds. A call that comes before anyone has noticed is in the logs already, so it gets 503, now with a hint |
| The cancel race has 3 workers, not 8 | Yes: with 8, no cancel beat a grant on 2 of 3 seeds | Kept. It demands the same three fates |
| A queue's cap is checked once every partition has it | Yes: until then it is not acknowledged | Tightened: between two consecutive generations of a cap, the higher binds |
| Health is confirmed twice before a lasting fault | Yes: it sets the scene, and no promise says that a status is current | Kept. A script that waits for health has the same 200 ms gap |
| The check of keys excuses a 429 for full disks with no leader | No: a key should be looked up before any refusal | The excuse is gone. Such a repeat gets 503, with a hint |
| `LeaseRules` knows of recalled grants | Yes: it predates them | Kept. Recalling a renewed lease, or one that a healthy worker runs, still fails a run |
| The audit's `calm-workers` counts only started leases | Yes: a grant may be lost on its way | Kept. The others are reported, with no limit |
| The early forecast may be 40% late, not 15% | For the heavy tail alone (33%), and no bound is promised | Restored to 15% for the other three |
| The examples log at least one refused licence, not six | In part: a reclaim can cut a log short | Tightened: six, less one for each log so cut |

## Wrong guesses

- **The first three alarms were the simulation's.** A cap seemed exceeded, but it had been lifted and set again, and neither change was
  acknowledged yet. A healthy worker seemed to lose a lease, but it had repeated a failure that led to a retry, which is refused
  by design. And a planned restart outlived the healing, and made a second fault.
- **Faults at random times miss brief windows.** Committing with two of four voters went uncaught for 2,900 seeds. It takes a cut
  within a moment of a change of members. With faults set off by that very message, 6 of 111 runs of the right shape catch it. Such
  runs are under 1% of all.
- **A failing seed does not prove that a planted bug was caught.** That same bug first seemed caught, by a seed that failed without
  it too. `plant-bugs` now runs the seed again on the sound code.
- **A fleet that returns from a long cut is not always whole within seconds.** A stream that its worker had given up can be granted jobs
  before its close arrives, and those wait out a lease. We loosened the test for that, and later found that it passes at its first limit again.
- **One planted bug was too weak, and was replaced.** It answered a submission in doubt with a refusal, and two minutes of seeds did not catch it.
  The front looks the key up before any refusal, which hides that bug unless the entry commits later still.

## Long runs

| Commit | Seeds | Failed |
|---|---|---|
| `44d6c49` | 1 to 20,000 | None |
| The same, with the change of `f7f9a25` | 25,001 to 50,000 | Two: a sole survivor applied entries before it had synced them, now mended; and a status that was 100 ms old misled the test |
| `bdceb11` | 50,001 to 72,047 | Seed 57188, above |
| `e8f4fe2` | 100,001 to 200,800 | None |
| `01138a8` | 1,000,000 to 1,100,799 | Seed 1000795 read a job after its user had deleted it. The check was wrong, and is mended; a read of a deleted sweep could still raise the same false alarm |

The third row held 5.7 million jobs, 114,000 crashes, 9,800 lost disks, 12,700 changes of servers, 220,000 elections and 99,000
snapshots.

## Lowered thresholds

Each seed lowers some of `Thresholds`, `FrontConfig` and `Tuning`.

| Lowered | What the run then reaches |
|---|---|
| The workers that crowd a server | Gathered checkpoints, a slower beat, and workers pointed to emptier servers |
| The slots of a small fleet | The slower renewals of a large one |
| The jobs being granted at once | Pulls that wait their turn |
| The rate for heavy checkpoints | Workers that wait for credit |
| The heap's shares for running and waiting jobs | Paused grants and refused submissions |
| The memory for calls that wait; the backlog limit | Refusals |
| The slices of a small queue | Acts on a whole queue at once |
| The log's size, in nine runs of ten | Saves, cuts of the log and snapshots, all the time |

The sizes of a partition's steps are constants, since every replica must use the same. `small-slices.edit` lowers those.

## What a seed costs

About 1.7 core-seconds once the JVM is warm, and compiling takes some 150 more for each JVM. So run many seeds in one.
The profile is flat. Most of it is the product's own pulses and ticks over simulated minutes, and a tenth is interface dispatch. We hoped to halve it, and did not.

| Tried | By itself, with the same fingerprint |
|---|---|
| Huge pages, compact headers and a fixed young generation | 7% less CPU on 120 seeds, in one run on shared cores. The first two are kept |
| Wider type profiles, and trusting final fields | Nothing |
| The Graal compiler | 7% more: 45 s against 42 for 25 warm seeds |
| Comparing replicas' answers as bytes, and a second queue for events that are due soon | Not measured. Those parts were 5% and 7% of the profile |

Planted bugs gained more. A plan now says whether a run has backups, pipelines or files, so `Only in` can pick those.
With a power cut just after stalls, a follower that acknowledges before its sync is caught by the second seed.

## A webhook that never answered

The simulated receiver noted each event and then threw, as it used another loop's timer. So every delivery failed, and the check, which asked only whether it had been told, passed.
Seed 110002509 showed it, when the repeats starved one event. The receiver now answers, and a run must also end with no event left.
