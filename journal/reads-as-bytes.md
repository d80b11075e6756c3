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
