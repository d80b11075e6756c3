# A grant costs the same whatever else waits

## The problem

Beside 10,000 priorities in one queue, dispatch fell from about 3,000 jobs a second to 53. Five loops went round things that had not changed:

| On each | It went round |
|---|---|
| Grant or hint | Every line of the queue, since each line's rank held a copy of the queue's share |
| Pull | Every shape with work, setups and memory sizes included |
| New shape | Every parked pull |
| Hint | Every capped queue, sorting its lanes |
| Entry, at every replica | Every capped queue, for permits to send |

## Finding the best line

Lines form a table of queues by shapes. A grant moves a whole row, and a pull may take from only some columns. Only the last option was built.

| Option | Verdict |
|---|---|
| Queues in order, and each searches its own shapes | 100,000 queues that fit no machine are always first, and are searched on every pull |
| Shapes, each with its queues in order, kept up at once | A queue with 10,000 shapes moves 10,000 entries for a grant |
| Remember the best line for each kind of machine | A label with the host's name makes every machine a kind |
| **Groups of shapes, found by label; in each, queues put in order only when a pull asks** | Chosen. A group that no machine can run is never asked |

At first a group was the shapes with the same slots, labels and secrets, and memory within a factor of two. Setups are no part of it: a machine avoids only the few
that have failed there. Within a group, the trees know the least memory and the partitions of each subtree. So a search skips what is too large, and what
a hold or a lack of permits stops, and no line moves when a permit comes or goes. One group for all sizes would have hidden a large job behind small ones
that fit, and no machine would have been kept for it.

Parked pulls are filed under each label and secret, by their room. The broker reviews the queues that hints name. Unused permits still roam, since only a
try shows whether a partition's jobs fit a machine, but queues that have run nothing for a minute share ten loans a second at each server.

## Measured

Three servers with 12 partitions on a busy shared machine, one run each. The driver makes plain JSON calls and tops out near 3,500 jobs a second, and the same
setting varied from 1,400 to 3,600, so only large differences count.

| Beside | Before, jobs a second | After |
|---|---|---|
| Nothing | 2,400 to 3,100 | 1,400 to 3,600 |
| 10,000 priorities | 53 | 3,450 |
| 50,000 setups | 21 | 2,174 |
| 150,000 setups, all that heaps of 3 GiB accept | not run | 2,493 |
| 20,000 labels that no machine has | 116 | 2,318 |
| 4,900 capped queues | 853; 2.4 cores with no worker | 3,181; 0.4 cores |
| 40,000 memory sizes that fit nowhere | not run | 3,400 |
| Those, and 30,000 queues that fit nowhere | not run | 3,643 |
| 3,000 parked pulls and 20,000 labels, none matching | not run | 2,521 |
| Those labels, and 20,000 large sweeps in one queue | not run | 2,526 |

100,000 queues of a job each were no trouble before either: 2,588. Shares in `fair-shares.toml` were 14.4, 28.7 and 56.9%. In `mixed-widths.toml` the three widths
had 32.3 to 34.4%, against 33.2 to 33.6% before, and goodput was 99.9% against 99.5%. Both ran at a quarter of their size, 8 and 12 times as fast.

A lane takes 1,740 bytes of live heap with its own setup, 2,370 with its own label and 2,470 with its own queue, board and replica together.

## What we got wrong

We expected waste in `rig bench`, and planned to leave lanes' keys out of hints. A profile showed the board, the dispatcher and hints together at about 1.5% of the
servers' CPU, and under 2.5% with 3,000 workers of 8 slots. Replicas' loops take 30% and the collector 15%. So hints stay as they are.

## Shapes that all fit

Those trials had many shapes that fit nowhere. With 4,064 that fit every machine, grants fell from 5,816 a second to 801, since each choice went round every fitting group.

| Option | Verdict |
|---|---|
| One order of all lines, whose subtrees know the labels that all their lines need | Among 20,000 different labels they have none in common, so nothing is skipped |
| Ignore labels that every machine has | One odd machine brings all groups back |
| Move a line to a label that a machine lacks, whenever one does | Two kinds of machine pass it to and fro for ever |
| **Start with one group for each width. When a machine meets a line and lacks one of its labels, add that label to the line's group** | Chosen. A line moves at most once for each label, and there are never more groups than before |

Memory no longer makes groups either. The trees now know the most memory in each subtree as well as the least, so a second search finds a large job behind small ones.

CPU microseconds for a job's whole life on three servers in one process, on a crowded host. A third of the machines have no labels, which makes 36 groups of the labelled shapes. The better of two warm runs:

| | 16 shapes | 4 widths, 8 sizes, 500 sets of labels | 32 widths, 500 sizes |
|---|---|---|---|
| Merged groups | 77 | 187 | 293 |
| And labels compared outside protobuf's maps | 68 | 138 | 194 |
| And a group of one queue keeps no order of queues | 60 | 132 | 181 |

With 16,000 shapes each job is also a batch of its own, which is about half of the rest. Spread over 100 queues, those labelled shapes took 1,400 µs, against 150 for 16 shapes in 16 queues:
each grant still moves its queue in all 36 groups, on every server.

On three real servers, with six callers that ask for 32 slots at a time, in turn on the same cluster:

| Grants a second | 16 shapes | 16,000 shapes | Ratio |
|---|---|---|---|
| Three pairs, with the host's load average at 110 to 190 on 32 cores | 875; 1,817; 2,202 | 785; 1,338; 1,182 | 0.90; 0.74; 0.54 |
| Three more, at 95 to 150 | 315; 387; 831 | 131; 539; 693 | 0.42; 1.39; 0.83 |

The aim is a ratio of one half. The median is 0.78 and one pair missed, but the host was too crowded for these to be more than a rough guide.

For plain work, the changes to sharing and to groups together made no difference that this host could show: 29.3 to 31.8 µs for a job before, and 28.1 to 32.7 after.
With 420 queues they first allocated 7% more. An empty protobuf map allocates each time that it is read, so the hints' map became a list, and that fell to 1%.

## What is left

- Many queues that each have many widths and sets of labels, on a fleet whose machines differ in those labels, make each grant up to ten times dearer.
- Pools, secrets and resources still make a group each.
- When permits reach a capped queue, each of its groups is looked at. That shows only if the queue has thousands of different labels.
- A search passes one by one over lines whose setup has failed on that machine. That shows only if one such setup has thousands of queues or priorities.
- Beside thousands of idle capped queues, another idle one can wait minutes for its permits to leave a partition whose jobs fit no machine.
- `explain` counts the jobs ahead by going round all lines.
