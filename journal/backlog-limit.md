# Near the backlog limit, one server counts

## The problem

A backlog limit must hold to a few percent, or one submission, over all servers. It may be 2 million under a flood of
100,000 jobs a second, or 20 with fifty calls in flight. Each server's board lags by milliseconds and shows nothing that is
still on its way to the log.

## Options

Only the last was built; the others failed on paper.

| Option | Verdict |
|---|---|
| Refresh the board, and add this server's own calls in flight | Three servers each see an empty backlog, and a limit of 20 admits 60 |
| A share of the limit for each partition | A submission goes whole to one partition, so 20 cannot be split 12 ways |
| Each server announces its calls, then asks the others for theirs | Safe, but in a burst all see each other and all refuse, with the backlog empty |
| **A slice on each server's own word, and the rest through one server** | Chosen |

Far from the limit, the servers together may take 2% of it in any 100 ms without a read. Anything more is handed whole to the
first reachable server by name, which admits in rounds on a fresh board. A server whose own fresh board is full refuses by
itself, so a flood never reaches the one that counts. In `AdmissionTest`, 400 concurrent calls through three servers
against a limit of 20 get exactly 20 jobs in.

## What we got wrong

If the counting server does not answer, the caller's server sends the order itself, which its key makes safe. At first it
could then also refuse it, with "this call saved nothing", while the slow server went on to save it. The simulation found
that in about 1 seed of 150 that had a limit. After an unknown outcome an overload is now reported as "unavailable". The same mistake was
waiting wherever a busy server had work left after a commit, such as delivering a sweep to the other partitions.

While the counting server was silent, each other server counted alone, and each could fill all the room that was left. Electing the counter would
not be enough, since orders that an old one has sent can land after its successor has filled the backlog. So every server that counts now keeps
at most 3% of the limit in flight, or one submission, and all fall back on the same next server. The price is that filling an empty backlog
takes about 33 rounds, and that an order stuck in a failing partition can hold up the others for a few seconds. A call that fits
waits up to 4 s for its turn: with 2 s, cold servers on a starved machine refused some of 50 callers while the backlog was nearly empty.
