# A read costs what it gives

## The problem

Three kinds of read cost what else existed. Each `Follow` call polled every partition every 25 ms, and searched the journal
whenever any job had ended. A count with `where` read all of a sweep's rows in one go, on the loop that applies the log. And a
queue's sweeps were found by reading every sweep.

## Followers

| Option | Against it |
|---|---|
| An index of the journal by queue, in each partition | A write for every result on every replica, whether or not anybody follows |
| Park each call at the leaders | Calls times partitions to hold, and to send again at each election |
| One reader for each server that fetches every ended job | Each server would describe 5,000 jobs a second that nobody may want |
| One reader for each server that fetches only which jobs ended | Taken. It costs a few bytes for a result, and nothing while nobody follows |

Only the last was built. An empty page promises that nothing had ended when the call began, so a call must wait for a read that
starts after it. Reading for each call would bring the polling back, so reads keep a period and calls share them. Calls
that keep up also share 2,000 queries a second, because a `where` that seldom passes wakes its call for nothing.

## Scans

| Option | Against it |
|---|---|
| Smaller pages, each its own query | A majority check and a beat of up to 10 ms for each 2 ms of work |
| Scan a snapshot of the store on another thread | Running jobs and unsaved changes are not in the store |
| Steps at the leader, with entries between them | Taken. The rules stay free of clocks: the replica decides when a slice ends |

Slices spread the work and do not shrink it: the 30 clients below would still want ten cores. Rows never change, so each partition
keeps the sets of rows that matched. A client's first count is then slower than before in a crowd, and later ones are far quicker.

## What it gave

Three servers on one busy machine, one run each. Its other load changed between runs, so compare within a row and a column.

| Beside | Measure | Before | After |
|---|---|---|---|
| 1,000 idle followers | Jobs a second, alone and beside them | 6,228; 3,117 | 1,640; 2,628 |
| | Servers' cores with one slow worker, likewise | 2.4; 7.3 | 1.6; 1.6 |
| 500 followers of a busy queue each | Jobs a second, likewise | 3,200; 1,467 | 1,688; 1,877 |
| | Servers' CPU for a job in ms, likewise | 2.1; 5.0 | 3.1; 2.9 |
| 30 clients that count 3.2 million rows every 2 s | Submissions' median in ms, with one client and with 30 | 9; 108 | 16; 13 |
| | Servers' cores | 10.8 | 2.5 |
| | A count in ms: median and longest | 349; 838 | 28; 3,623 |
| 200,000 sweeps in other queues | `list --queue` | 16 s | 0.4 s |

The followers got each result exactly once, and every count was right.

## One status read

CPU in the leader's rules and store, in µs, for random jobs with outputs of 1,000 bytes.

| Job | Before | After |
|---|---|---|
| Ended, in a sweep whose neighbours ended at other times | 267 | 36 |
| Ended, submitted alone | 26 | 18 |
| Running, submitted alone | 8 | 8 |
| The same, with 40 variables | 34 | 37 |

A read used to fetch and parse the records of all 64 neighbours, which suits a listing. Now the first read of a group asks for one key.
Large settings are still parsed and written again for each read.

A count of whole queues had been taken for free, since it starts from counters. But it visited each batch with a running job: 9 ms
for 80,000. It now adds the queues' own counts of running jobs, in 0.2 ms.

## A read from end to end

`reads.sh` measures all three servers. Its first profile put about as much in messages between servers and in waking threads as in the store.

| Was | Is |
|---|---|
| Each read had its own timer, query and answer | Up to 16 reads of a partition share a query, and all such queries leave together, once in a beat |
| A plain job's whole page of commands was parsed and cached, in place of one that grants needed | Its row is cut out. The page is kept only when it is asked for twice running |
| Over HTTP a reply's headers, body and trailers each waited for the one before to be sent | They are written together |
| Armeria cached the route of each path, and so of each job | It does not |

| µs, in turns on a busy VM, four rounds | Before | After |
|---|---|---|
| The Java client | 88 to 115 | 60 to 85 |
| gRPC | 112 to 156 | 89 to 97 |
| JSON | 155 to 246 | 123 to 250 |

- **Sharing a query gained little at first:** from 310 to 373 µs down to 252 to 330, on an idle VM with 500 machines and 16 cores for all. Each partition still had its own timer, and in a beat's first
  millisecond each read left alone. We then changed that, the fleet and the cores at once, so their parts in the fall to 119 are not known.
- **A busy machine flatters the figure,** probably because waking a thread costs less when no core sleeps. A very busy one gave 29 to 39.
- What is left in the store is three look-ups for an ended job: its batch, its command and its record. A sweep's row is still read through the cache. Printing JSON
  is a fifth of its transport's time, and was left alone.

## What failed

To keep `Acquire` under 4 MiB, the first attempt handed back the leases that did not fit. A test saw 35 jobs running for 17 leases, and each of the
rest would have gained an attempt. A grant for a single call now carries its share of the reply's bytes. Handing back remains for a
call whose many grants each bring one very large lease.

## The marginal cost at 0.2.0

The script is in 79278d3.

    SERVER_CPUS=0-3/4-7/8-11 SPELL_S=3 bench/campaign/reads.sh 23000

Three servers of 4 cores, with TLS and 1,500 machines, held 600,000 jobs: a third ended, a sixth running and the rest waiting. 30 clients read random ones.
The figure is all three servers' extra CPU for each extra read, between 2,000 and 22,000 reads a second. JSON did not always reach that rate.

| µs for a read | Aim | An idle VM, three rounds | A busy VM, four rounds |
|---|---|---|---|
| The Java client | 60 | **119, 109, 125** | **85, 68**, 60, **69** |
| Plain gRPC | 150 | **159**, 135, 140 | 89, 92, 89, 97 |
| JSON over HTTP/1.1 | 150 | **251, 235, 222** | 123, **166**, 130, **250** |

Bold figures miss the aim. Reads that come in the same [beat](../docs/architecture.md#fewer-fuller-messages) share their messages, so a small fleet's quick beat makes
each dearer: 250 to 330 µs from the Java client, in a trial with 500 machines and [less sharing](#a-read-from-end-to-end).
On the idle VM, 4,649 gRPC reads failed while the servers warmed up, and none afterwards. When that was repeated, the failures seen were refusals for overload.

## One read, in short

A leader answers a query once a majority has confirmed that it still leads. It answers a long one in **steps**, for at most 2 ms
at a time, and such reads get at most half of a loop that is applying entries. After half a second a scan stops and says where to go on.
Reads of single jobs that come in one beat share a query: see `JobLookups`.
Each partition lists its sweeps by queue, with the text that a search reads, and remembers which rows matched the filters that were used last. See `Read` and `ReadSlices`.

Each partition's **journal** numbers its jobs in the order in which they ended, and a `Follow` cursor is a position in each. While anyone
follows, a server reads the end of each journal every 25 to 200 ms and keeps the latest part, by queue and by batch. A call sleeps until
a result of its own is there, and then asks for just those jobs. A call that is further behind searches the journal, eight at a time on
each server. See `Following`.
