# Dependencies, deletes and rows are decided in the log

## The problem

Several calls read something, and then wrote what they had concluded. A delete or a repeat could come between the two.

| Case | What happened |
|---|---|
| B is `--after` A. A succeeds, and is deleted at once | A server polled A every 100 ms, found it gone, and cancelled B, in 11 tries of 20 |
| A queue's delete is repeated with its key | The server listed the queue's sweeps again, and destroyed a newer one |
| A sweep of staged rows is repeated while the first is deleted | The check found the rows, the delete took them, and jobs ran `./test {path}` |

Polling also went round every waiting job whenever any job ended. Beside a million of them, one step of another chain took 4.2 s.

The simulation missed all three, because it deleted only after every job had ended, and never repeated an action once it was answered.

## Dependencies

A dependant's home asks the prerequisite's partition, by notice, to tell it of an **event**: one job's end, or that of all of a sweep's jobs
there. The answer leaves with the entry that ends the job. The hard case is a question that arrives after the delete.
Only the last option was built; the others fell on paper.

| Option | Why not |
|---|---|
| Answer the submission only once its question has arrived | The prerequisite can end and be deleted between the server's check and the question |
| Ask first, then submit | The answer can overtake the submission, so the home must keep answers that nobody may ever claim |
| A delete first empties every outbox | A submission that commits just after that is still missed, and one partition that is down stops all deletes |
| Put a dependant in its prerequisite's partition | Its key chooses its partition, and a spread sweep is in all of them |
| Record only deleted batches that failed, and take silence for success | Data that an earlier release deleted would count as a success |
| **A deleted batch leaves the indexes that did not succeed** | Taken. It is a key of 9 bytes, usually with an empty value, and is kept for good, as the journal is |

A partition asks itself through its outbox too.
That costs a round trip, but there is one path, and a long chain of cancels cannot hold up an entry.

Reruns and waivers can change an answer: see [pipelines](pipelines.md).

The failure limit was written twice: in the partition for one part, and in the poller for the sum. Now parts send their counts to the home.

| Three servers on one busy machine, one run | Before | Now |
|---|---|---|
| One step of a chain, with no other job waiting | 0.08 s | 0.05 s |
| The same beside a million waiting jobs | 4.2 s | 0.02 s |

The two columns are from different days, so only the shape counts.

**What we got wrong.** At first every entry settled up to 500 dependants. When a million were cancelled together, each bystander's submission paid
for such a slice: their median went from 5 ms to between 120 and 320. Now ticks do the bulk, and other entries settle only a few. The median
is then 35 to 50 ms, and the million take about 20 s either way.

## One line for each addressee

An outbox delivered one notice at a time to all partitions, so one that was down held up the rest: a second cancel reached 256 of 2,000 jobs.
With dependencies in the outbox, that would have stopped unrelated chains too. Now each addressee has its own line, and gets up to 256
notices in a **parcel**. Notices keep their old numbering, so that old entries replay unchanged.

A parcel ends at the first notice that is for all partitions. Only those have a count for a caller, and an addressee then need remember only its
last. The sum is stored for good: it used to be forgotten after 256 notices, and a late repeat then got a smaller count.

An action on a queue first waits for all outboxes, so that it misses no sweep on its way. With a partition down it did nothing at all.
Simply going on would use up the healthy partitions' keys, and the repeat would skip a sweep that reached them later. So they act
provisionally: under the step's key if it is unused, without using it up.

**What we got wrong.** At first the repeat counted only the jobs that were left, and the manual excused that. We took it for the rare case of
a partition that is down, but a slow one is enough. The audit, on a starved cluster, saw cancels time out many times and then answer
`changed: 0`, having cancelled 35 to 69 jobs. Now a provisional order adds its count to the key's record, in the entry that changes the jobs,
and the order that uses the key up takes the sum into its reply. A server could not keep the sum: the repeat may go to another, and a
provisional order's reply may be lost.

## A queue's delete

Each step has a key, and its stored reply names the next. A slice deletes the sweeps that lie in one partition, and names the spread ones
at home there. A second step deletes those that have ended everywhere. A repeat follows the same replies, and so finds nothing new.

## Staged rows

Checking the rows in the home's entry is not enough, since most pages are elsewhere, and a client may have staged only the home's share
again. Rows have a version in their home, which changes when a sweep of them is deleted. The server reads it, empties the home's outbox,
checks the other partitions, and submits with that version. If a part's rows are missing all the same, its jobs are cancelled, never run.

## Following from now

A large queue's cancel is listed in the journal late, so a follower that began after it got 60,624 jobs that had already ended. Waiting for the
listing could take minutes, and keeping positions free for it would stall the followers of other queues. So late entries carry the log index of
their cancel, and the cursor carries the index at which it began, until the listing is over.
