# Who gives way past capacity

## The problem

At 2.5 times capacity, checkpoints took 66 to 80 s at p99, where they had taken 28 to 52. Up to 61,000 reads got neither an answer nor a refusal, and one requeue was seen after 55 s.

A host's speed varies twofold within minutes. On a quick day the same run, x1 on three servers of 2 cores, refused 422 jobs and had a checkpoint p99 of 9.6 s. So we gave each server one core,
logged its counters each second, and in the end ran **both versions side by side**. Their rigs then share four cores and mostly fall behind, so only large differences count.

## Causes

| | How we knew |
|---|---|
| **Saves gave way first.** After a slow spell, credit fell while entries took over 60 ms. But the window of submissions keeps them at 200 to 330 | For 30 s after a cold start every read was answered, while 7,700 workers waited for credit that stayed near its floor |
| **Refused clients came back too fast.** Each could repeat ten calls a second, and there were 1,380 | A server read 4,000 submissions a second where 1,000 were new, and refused 3,400 |
| **A mass expiry read each single job from the store,** only for the time of its submission | That was 770 of the 1,020 ms that requeuing took in a profile. Entries took 1.2 s meanwhile, and a twentieth of the submissions were accepted |
| **The long requeues are the rig's view.** It reads orphans 5,000 at a time, and long reads get little of a full loop | In one run the servers had counted all 150,000 as requeued after about 33 s, and the rig saw the last after 52 |

## The rule

| The mean entry takes over | What gives way |
|---|---|
| 60 ms | Reads. Saves that have waited return at 16 MiB/s, or a quarter above their recent rate; heavy ones at half their setting |
| 120 ms | Seven eighths of the grants in flight |
| 400 ms, in three seconds running | Saves. Submissions that take over 500 ms narrow their window at about the same point |

There is one exception. While many workers are changing servers, any entry of over 400 ms counts, as it did before. See `Rush`.

## What failed

**Saves before all callers.** The first design held saves back only past 600 ms, and let 32 handshakes go at once. It was far worse than the old code beside it. After a server's death the survivors' loops for workers were full,
renewals went unanswered, and workers went from server to server with a handshake each time. The signal of load does not see those loops. The old code had been spared by its bug: its saves were already starved.
The last commit with that design is "Test the trickle of repeats".

**More handshakes at once.** A dead server's workers got in at 190 a second, and some lost their leases in that line. We blamed the limit of four at once. With 32 the rate was 100 to 185: the loop was short of CPU.
Callers' handshakes without rests gained nothing either, in [a cold start](cold-start.md#compiling-ahead). See "Let a crowd's handshakes through without rests", undone by "Pace handshakes as before".

## Side by side

`release-day-short.toml` on three servers of one core. Each cell has bdef77ef, and then the new code.

| Design | Scale | Checkpoint p99, s | Goodput, % | Jobs refused | Accepted a second, one server dead | Reads unanswered | Healthy leases lost |
|---|---|---|---|---|---|---|---|
| The first | 0.4 | 58; 33 | 96.7; **91.3** | 2,486; **58,346** | 2,009; **951** | 2,788; 0 | 560; **27,233** |
| The rule above | 0.4 | 76; 23 | 94.7; 97.0 | 31,082; 3,734 | 2,009; 2,008 | 1,791; 0 | 0; 0 |
| | 0.4 | 38; 25 | 97.2; 97.2 | 740; **6,391** | 2,009; 2,002 | 0; 0 | 0; 0 |
| | 0.5 | 75; 35 | 94.4; 95.5 | 9,620; **33,060** | 2,515; 2,514 | 0; 0 | 455; 0 |

The host was busier for the first pair, so the others do not show that the rule would have withstood it. Most refusals came in the cold start, where the new code still [compiled ahead](cold-start.md#compiling-ahead).
There are also [runs on two cores](past-runs/past-capacity.md).

| By itself | |
|---|---|
| Two repeats a second, not ten | In two runs of the first design at 0.6, a server read 2,200 to 2,800 submissions a second in place of 4,000. It accepted no more |
| No read in an expiry | Not timed. `MassExpiryTest` counts the reads |
| A dead server's workers no longer put off their saves at random | Not measured, as it had not been when it was added. It delayed a save by up to 20 s |

## The limit that is left

- **Servers of one core lose healthy leases** when one of three dies at 0.6: bdef77ef lost 21,769 and 14,563, and the first design 76,469 and 86,060 on a slower host. The final rule was not run there.
  Each busy thread gets a sixth of the core, whether it renews leases, compiles or refuses calls. Priorities for threads were not tried.
- **Credit acts a period late,** since each worker holds it for one message.
- **A refusal costs about a third of an answer,** and a late call is sent to all three servers. A full loop therefore still leaves reads in their sockets. A server could tell a caller that its call is queued, so that it sends no copy.
- While entries stay over 400 ms, a save may still wait five minutes.
