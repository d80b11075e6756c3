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

## A summary, and less to parse

A user's trial on 3 million jobs found `status --from` at 26 s, `failures --from` at 48, and `submit --each` at 25, or 39 with `--like`. The aim was to halve
each. **Only `status --from` got there.**

The export is 5.4 GB of text, and 167 MB packed. Old and new ran at the same moment on a host with three or four times as much work as cores,
three times each, so compare the command's CPU seconds. Wall times swung twofold. `bench/campaign/commands.sh PORT 3000000 exported` times the same commands.

| Command | CPU before | CPU after | Wall before | Wall after |
|---|---|---|---|---|
| `status --from` | 46, 48, 54 | 0.9, 1.0, 1.1 | 32, 22, 44 | 1.0, 0.5, 0.7 |
| The same `--with-reruns`, one run | 52 | 43 | 33 | 28 |
| `failures --from` | 61, 69, 69 | 41, 47, 46 | 57, 32, 59 | 40, 18, 44 |
| `submit --each` | 8.0, 8.7, 9.4 | 6.3, 6.7, 7.0 | 15, 8.5, 10 | 13, 6.9, 8.2 |
| With `--like` a sweep | 27, 27, 29 | 21, 20, 21 | 37, 26, 26 | 36, 20, 17 |
| With `--like` an export | 58, 62, 64 | 42, 43, 43 | 41, 43, 28 | 33, 34, 22 |

**The summary.** An export is streamed, so nothing can sum it up at its head. Counts at its end could also disagree with rows that were edited or lost.
But for a sweep that has ended, `status` already showed the sweep's own line, and read the jobs only to refuse a file that is not whole. So the last
line now says that each sweep is whole, and has a checksum of all the bytes before it, as they lie on the disk. If that holds, the answer is that same line.
If not, the jobs are read as before. A verdict with reruns is still folded from the jobs, since a second fold in the writer could come to differ.

The other changes were timed only together. These are their shares of the profile's samples before:

| Change | What it took away |
|---|---|
| A sweep's jobs are indexed by state as they are read (`StateIndex`) | `failures` parsed all the jobs twice more: 24% of its samples, and now 3% of fewer |
| Runs of empty fields are cut from the text before it is parsed (`BlankFields`) | Parsing fell from 3,800 samples to 1,590, with the cutting |
| `--like` and `failures` parse only the fields that they use | Not measured apart |
| A row is serialized once, and seldom meets a regular expression | 34% and 15% of reading a table. The first is now 14% of a whole submission |
| `--like` searches one bucket of its sorted entries, with a cheaper hash | Those took 26% of it |

**The wrong guess** was that Java's samples were all of the cost. Those of `failures` fell by 59%, and its CPU by a third. Unpacking takes 5 s on one
thread, and collecting garbage 1 s. Some 15 s are not accounted for. What remains in Java is mostly building each job by reflection and writing it to the spool,
which a parser from text straight to protobuf's bytes would spare. A `submit --each` also costs the servers about 12 s of CPU, and nothing there was changed.
