# A backup is one instant of all partitions

## The problem

Nothing kept the results once the servers were gone, and copies of their folders are of different moments. Partitions have separate logs, yet they
depend on each other: by notices, and also through servers, which read in one partition and then write in another. A sweep is committed after its rows are staged,
a sweep is deleted after it was seen to have ended, and a job waits for one that was seen to exist. Each such pair can be torn by a careless cut.

## Options

Only the last was built; the others fell on paper.

| Option | Why not |
|---|---|
| Snapshot each partition when convenient | An addressee may have heard a notice that its sender has yet to post: permits are doubled, and a sweep has parts but no home |
| Markers in the outboxes, as Chandy and Lamport have it | It covers notices only. Rows, deletes and reruns go through servers |
| A backup's number on every entry and reply | It covers those, but adds to every message, and a client's second call could still be in a backup that lacks its first |
| A log entry at which every replica keeps a snapshot | A reader could go on at another replica, but replicas' keys differ, so it would repeat that partition. Three times the saves, and the log is pinned on every server until the end |
| **Leaders pause, and then each takes a snapshot** | Taken |

A leader that applies nothing tells nobody anything new, while its log goes on replicating. If all are paused at once, the cut needs no knowledge of what
the partitions say to each other, so pools and later features are covered by themselves. Nothing is added to the log, and a cluster that takes no backup pays nothing.
The pause is two round trips, and at most a second if the server that asked dies.

The price is that a server's death loses its share, and the client begins again: 93 s, against 81 s, for 50 million records with a kill after 10 s.

## The restore

It runs offline, and writes each founder's store as if a snapshot had been installed. Logs go on from the cut's indexes, because stored data holds indexes.
Running jobs are queued there, not by a first entry, so no read ever shows an old lease. [Branches](ids-and-epochs.md) do the rest with no change.

## What it costs

Submissions' p99 was 14 ms with the backup stopped and 57 ms with it running, in alternate spells on an overloaded VM; with 8 million records on another
run, 46 and 59. We guessed that the reader, which has a low priority, held up safepoints. The log of that second run showed little of it: reaching one seldom took over 20 ms, but
pauses themselves took up to 113. The cause is not settled.

## What went wrong, and what is left

- Our first comparison gave 32 ms before and 173 ms during. The VM's load had doubled meanwhile, which is why the spells alternate.
- A server whose disk stalled was still reachable, so its reader was told to try again for ever. A simulated run showed it. A share is now given up after 30 s.
- The simulation needs 786 seeds to catch a cut without the pause, as the window is a few milliseconds.
- A part of a sweep that was on its way at the cut skips its epochs only if the new servers' clocks are past the time of its submission.

## Reading an export

`--from` had to give a cluster's answers with no second copy of the rules. Loading the file into a real partition would have meant forging every grant and
result. Filters and the fold of reruns now ask a `JobSet`, which is a batch in a partition and one job in an export. The whole file is read before any answer,
so a report is never cut short, and the chosen jobs wait in a temporary file, since a fold needs the runs of one index together.
