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
| How to plant bugs? | Patches, compiled into a scratch folder | Nothing in the product, and anyone can read or add one. The price is that a patch goes stale with the line that it changes |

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
| A new refusal for full disks skipped the look-up of the key, so a repeat did not get its IDs | Seed 1, minutes after the change | The key is looked up first. The refusal stands only if no leader answers, which is the one case that the check of keys excuses |
| Listing cost 19 µs for each batch, however small, in selecting a range of 2^31 indexes. It was 9% of the simulation's own profile | | The range ends at the last index: under 0.5 µs |

Three weaknesses are left as they are.

- A leader below its reserve of disk hands over only once a write fails. Until then its partitions refuse submissions, though the other
  replicas may have room. Replication would have to know the reserve.
- If all disks fill at the same instant, a leader may hand over to a server that has not yet noticed, and which then cannot store its
  term. The partition has no leader, even for reads, until there is room.
- A status can be 200 ms old. Twice it said "healthy" just after a member had been voted out, so the simulation asks twice before it
  breaks a server for good.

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
  before its close arrives, and those wait out a lease. The test now asks for 90% in 5 s, and the rest a lease later.
- **One planted bug was too weak, and was replaced.** It answered a submission in doubt with a refusal, and two minutes of seeds did not catch it.
  The front looks the key up before any refusal, which hides that bug unless the entry commits later still.
