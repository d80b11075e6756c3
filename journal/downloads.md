# A download is spread over three servers, and an export is parsed in blocks

## The problem

For 3 million jobs, `results` is to take 6 s, `export` 8, and a comparison of cases or of two exports 20. We had concluded [that both ends were short of cores](small-costs-of-a-call.md).
That was wrong. The threads' own times showed every replica's loop at 46%, and no thread of the command above 25%. A server fills only two of a connection's pages at a time, so four of the six stripes always waited.

## Figures

Three servers of two cores, with TLS, and the command on the same ten cores. The rest of the host was overloaded, and like runs differ by a quarter. `bench/campaign/commands.sh PORT 3000000 compared --tls` makes the same data and runs the same commands.

| Seconds | Before | After | Aim |
|---|---|---|---|
| `results`, first after the servers' start | 15.9, 19.5 | 11.1, 12.1 | |
| `results` | 12.8, 13.6 | 9.5, 9.1, 9.2, 8.6 | 6 |
| `export` | 14.4, 18.5, 17.8 | 10.2, 10.6, 9.9 | 8 |
| `compare --cases` | 21.2, 26.8, 24.3 | 20.8, 20.4, 20.4 | 20 |
| `compare` of two exports | 66.4 | 28.2, 27.6, 27.0 | 20 |

**All four aims are missed there.**

## Downloads

| `results`, one run each on shared cores | Seconds | Replicas' loops |
|---|---|---|
| Six stripes at one server | 15.2 | 46% |
| Two stripes of 6,144 jobs a page, so that each page keeps all servers at work | 10.3 | 60% |
| Four such stripes | 9.8, but the command took 660 MiB | |
| **Six stripes at three servers** | 9.9 | 74% |
| **The same, and the command prints over its old arrays** | 9.5 on the quieter cores | 81%. Its collector had stopped it for 13% of the time |

We left the server's window alone, since it bounds memory. Each connection fails over by itself, so a silent server costs a download 3 s or so.
A stripe is spread only while its pages come within half a second. A client takes 3 s without an answer for silence and asks again elsewhere, which three connections on one slow link would soon do.

A partition's turn is indexes 1 to 64, but records are grouped as 0 to 63. So each turn cost two scans and a look-up. One scan now reads both, which took records from 29% of a listing's work to 16%.

**The limit** is now CPU: about 9 µs a job at the servers and 8 in the command, or 13 with gzip. A server of two cores has one loop for its replicas, and that is four fifths full.
Its profile is flat. Keeping rows as bytes would save about a fifth of it, for a second copy of the rules on placeholders. Only sending rows and records as they are stored would save more, and that would make stored formats public.

## Exports

Text is cut before a job's line, and the blocks are parsed side by side. What cannot be cut, such as UTF-16 or a line of over 256 KiB, is streamed from there on by the same parser.

| Change | Gain |
|---|---|
| Blocks of 256 KiB | 56 to 66 s became 36. The collector then stopped all threads for 30% of the time |
| Blocks of 64 KiB | That fell to 11% |
| A field's name is compared with the one that is due, and the spool is read ahead | 10.6 to 9.8 s of CPU for `status --from` of 400,000 jobs, which is within the noise |
| Both sweeps are marked at once | With the two rows above, 36 s became 26 to 28. `--cases` gains little, as its servers are busy anyway |

It takes 100 to 130 s of CPU, of which half is parsing 9.6 GB of JSON. Marking has one thread for each sweep, and is about two fifths of the time.
