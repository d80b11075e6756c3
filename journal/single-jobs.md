# Single jobs in open batches

## The problem

A harness submits one job to a call, each with its own name and seed beside 39 variables that all share. Each was a batch: a header of 2.3 KB that every replica parsed twice and wrote twice.
The same cost showed in three limits: 16 s to delete 500,000 of them, half of 300,000 seeds refused, and no more than 67,500 queues in 2 GiB.

## Options

| | |
|---|---|
| Shared settings, and still a batch for each job | A spike: the log fell to 402 bytes, but the CPU only by a seventh |
| A table of single jobs by ID | Every rule about states, holds, lanes and counts would be written twice. Not built |
| **The next index of an open batch** | Built |

The design on paper was in `flat-formats.md`. The code taught four simplifications:

| On paper | Built |
|---|---|
| A table of settings, with counts of their uses | None. The store names the latest batch for each hash, and the next batch copies its header. Once that batch is deleted, the front is asked for them again |
| A bounded, replicated table of open batches | One number: batches below it are closed. Any action on a queue and any new branch raises it |
| Lanes of runs of indexes | An entry for each job, as before, with the index that it ends at |
| A new digest, and a second round for old keys | The old digest. It covers canonical bytes, which the sorted parts give without a parse |

Released clients take IDs that are alike up to the dash for one submission: they delete them with one call, and ask for only one before they overwrite an export. So the ID first had no dash, [which the command of 0.3.0 could not parse](bugs/old-command-and-single-ids.md). Now each job has its own number before the dash.

## What each step gained

Three TLS servers of 2 cores, with 1,500 machines, as in `bench/campaign/calls.sh`. CPU and garbage are all servers' together, less idle use. The cores were quiet, but the rest of the machine was not.

| | Submission, µs | Garbage, KB | Log, bytes | Lifecycle, µs | Garbage, KB |
|---|---|---|---|---|---|
| 2ed85d7a | 772; 800 | 221 | 2,588 | 1,284; 1,282 | 282 |
| Open batches and shared settings | 510; 510 | 65 | 375 | 1,011; 909 | 117 |
| The same, later, with flat entries | 481; 520; 523 | 63 | 377 | 810; 811; 923 | 108 |

The last step splits a job unparsed, and sends a lane's key only once. It was measured only on crowded cores, where a call costs less, and with the servers' new tick and saves in it too:

| Crowded cores | Submission, µs | Garbage, KB | Lifecycle, µs | Garbage, KB |
|---|---|---|---|---|
| Before | 345; 390; 361 | 63 to 69 | 659; 684; 707 | 108 |
| After | 289; 290 | 51 | 540; 488 | 100 |

Shared settings and open batches were not measured apart, since the batch's header is the settings.

## Deleting

Deleting a batch's records is one range. Its keys lie all over the store, and freeing each at once made the delete of 500,000 jobs take **23.8 s**: no better than before.
Now a key counts as free when its jobs are gone, which only a repeat has to look up, and ticks clear the records away, 640 a second in each partition.
On crowded cores that took 6.8 s, and 4.2 s once the ticks did half as much and no longer searched for old keys after each. The aim of 2 s is not shown.

## Many setups, many queues

A setup gets its job's variables, so each seed is another setup, and was another lane. One lane for all would let a job whose setup fails everywhere block the rest.
So a queue's seventeenth lane in a partition is that of "any setup", and a job moves to its own once its setup has failed. All 300,000 seeds are accepted, in 13 s on busy cores, and leave 16 MB in the heap.

A queue with one job takes 3.6 KB, of which two thirds are on the board. The estimate of 4.8 KB is not far off, so they fitted only with the share of the heap raised from 15 to 25%. That is no saving, and four cases of `MemoryShortageTest` failed with it. The share is 15% again, which stopped a heap of 2 GiB at 63,000 queues.

A histogram of the heap then showed that a third of a queue was eleven sets and maps, nearly all with one member. `SmallSet` and `SmallMap` hold that member in a field.
Each further queue now adds 3.4 KB in place of 4.4, of which about 0.7 KB are caches that have their own bound. So the estimate is 2.9 KB, and the share stays at 15%.
**100,000 queues are accepted in 2 GiB,** in 12.4, 12.7 and 12.9 s, and leave a live heap of 358 MB, where it was 442. The limit is about 103,000.
New queues are refused a twentieth earlier than those with jobs. The 300,000 seeds took 13.1, 11.2 and 11.4 s, on servers of two cores that had just started.

## Wrong guesses

- That comparing parsed variables would be cheap enough. Parsing, copying and comparing the map were 10% of the CPU and a quarter of the garbage. The caches are cold at each call.
- That a range would make the delete quick. See above.

## What is left

In the profile before the last step: the replicas 28%, of which the look-up of a new key is 5.4 and buffering writes 2.5; callers' threads 27; the front 12; peers 10; the log's syncs 7; the collector 5.
Decoding the entry was under 1%, so single jobs got no flat section of their own.
