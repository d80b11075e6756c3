# A scarce thing is shared by the use of that thing

## The problem

Two teams of equal weight queued for four GPUs. One also ran 8 jobs on machines that nobody else wanted. In 60 s it got no start on the GPUs, and the other team 89 to 98.
One count of slots ranked every line. A team that is confined to four GPUs can never catch up with one that has eight slots, so it always won. Pools and labelled machines had the same fault.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Rank a line by its team's use of the thing that it needs, in place of slots | One number for each line, so the board's order would hold. But a team could double its share by requiring, in half of its jobs, a label that every machine has |
| Order each group by the thing, and groups among themselves by slots | The busy team wins within the group, and then loses the slot to plain jobs. The GPU idles, and the other team is stuck behind it |
| Take turns for the thing, with no count of use | Long jobs would hold nearly all of it |
| **Slots decide what kind of job a machine takes. Then the thing goes to whoever holds the least of it** | Chosen |

Partitions count what each queue's running jobs hold, and add that to the queue's hint. Jobs that need nothing cost nothing.

The second step has no index. A choice looks at up to eight of the queues that wait for the thing, and the next goes on from there. With few queues that is exact, and with many a starved one is found within a few grants.

## When a thing is not scarce

Let team A run jobs with and without a label that every machine has, and team B only jobs with it. To even out the label would give A's labelled jobs as much as B's, and starve A's plain ones.
So the slots decide where two things hold: the first team is about level with the other in slots, and the other has jobs for this machine that do without the thing.
Either alone is wrong. With 8 GPUs and 8 slots elsewhere the teams are level too.

A pool's permits follow the use of the pool only while it is at least half full. Otherwise the team with fewer permits could be kept from slots that are its due.

## What we got wrong

- Ties first looked as if they could go by the team's turn. A busy team has always just had one, so with a single GPU it would lose every tie. Each thing keeps its own turns.
- The first version looked at eight queues for each of a job's labels. Jobs with nine labels made that 72 looks, so labels now share the eight.

## What is left

- A hint lists 32 things for a queue, resources and pools first. A queue that runs jobs with more labels than that in one partition seems to hold none of the rest.
- A result is withheld for a second, and its job counts until then. That favours longer jobs a little, where all take a few seconds.

## Dedicated workers

Shares cannot keep plain jobs off a dear machine, since a fleet of only such machines must run them. So that is the worker's choice, and off by default.
