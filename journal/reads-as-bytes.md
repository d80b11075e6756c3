# Reads as bytes, at the leader

## The problem

A status read cost three servers 278 µs, or 401 as JSON, where a small program with the same TLS needs 35. We expected messages between servers to be the cause.
A profile with native frames said otherwise: a job's 40 variables were parsed twice and serialized twice, and JSON was printed by reflection.

| µs of a read, from the threads' own times | Replicas | Callers | Peers | Front | Collector |
|---|---|---|---|---|---|
| Before | 129 | 83 | 27 | 25 | 19 |

Figures are from `bench/campaign/calls.sh`, on three servers of 2 cores, one run each. Like runs differ by a tenth.

## What each change gained

| Change | Gain |
|---|---|
| Jobs cross the front as bytes | Callers' loops 83 to 58 µs, the front 25 to 16, the collector 19 to 13 |
| `JsonPrinter` prints from those bytes | Callers' loops, for JSON: 192 to 123 µs, of which 25 are the row above |
| A voter that passes a read on counts toward the leader's majority | Peers 24 to 20 µs |
| Single jobs are stored flat, and their specs copied | Replicas 103 to 35 µs, and the collector 14 to 2. Other changes to entries and the log came in between |

`JsonReader` was not measured alone.

| µs | Before | After | Aim |
|---|---|---|---|
| A read | 278 | 119 | 100 |
| As JSON | 401 | 168 | 130 |
| A submission as JSON, beyond a framed one | 153 | 95 | 50 |
| A followed result | 206 | 87; 36 in a run on the way | 40 |

A followed result is a small difference of large figures, and a compaction fell into that last spell.
Of a read's 119 µs, 55 are in callers' loops, mostly a `recv`, a `send` and a wake-up for each call. With 500 workers on a server, [no loop rests](one-tick.md).
JSON's further 50 µs are Armeria's. A second HTTP stack on bare Netty was not built.

## Downloads

Three million ended jobs of a sweep, on ten cores with TLS. `results` ran twice, the second time under a profiler.

| | `results`, s | `export`, s | Command's CPU, s | Servers' |
|---|---|---|---|---|
| Before | 20.2, 19.4 | 40.8 | 55 | 55 |
| Printed from bytes; an export is laid out and compressed in chunks | 18.1, 15.8 | 15.9 | 32 | 57 |
| Absent fields are copied from a blank message; a fourth thread; a sweep's settings are serialized once | 10.3, 9.3 | 9.6 | 24 | 30 |

The aims were 6 and 8 s. A job is 1.5 KB of JSON, most of it zero values. At the servers a quarter is RocksDB, and half of that a look-up that misses at the start of each group of 64.

## Any replica, or the leader

Both were built. The first is the commit "Try answering reads of jobs at any replica": a follower asks once for the leader's commit index, applies that far, and answers its reads.

| Two runs each, in turn | µs for a read | Peers | Collector |
|---|---|---|---|
| The leader, with a check for every read (one run) | 232 | 24 | 15 |
| **The leader, with the forwarding voter as witness** | 235, 230 | 20, 19 | 15, 13 |
| Any replica | 246, 244 | 13, 12 | 26, 25 |

Most of what a follower saves is the leader's check, and the witness saves that too. What is left is the answer's bytes, 7 µs. We did not trace why its collector took more.
It would also need three more rules: a time limit for a follower that lags; the leader's own reads wait for all that is committed; and a backup's cut holds followers back, or they would show what the cut lacks.

## JSON without objects

Protobuf's printer and parser go through reflection and a tree. `JsonPrinter` walks the serialized message by its descriptor, and `JsonReader` writes one from Jackson's tokens.
`JsonFormTest` holds both against protobuf's own, for every message of the API. The command prints with the same class, so its copy that spelt out each field is gone.

## Wrong guesses

- **That Armeria's route cache was off.** The launcher had the property's name wrong, so each job's path was still cached and evicted, for 12 to 15 µs a read.
- **That a service could not tell.** A reply that is left as bytes looks empty to code in the same process. A step that added a result's files to a read so did nothing, until its test showed it.
