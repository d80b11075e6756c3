# A heap that stays where it is

## The problem

A 10 s window misses its gate once a tenth of a second's calls are late. So capacity is lost in spells, and most began with long pauses of the collector: 44 to 166 ms, where the usual one took 10 to 20.

A pause that copied only 16 MB took 70 to 100 ms, and a third to a half of its CPU was the kernel's. A small program showed why: **the first touch of a page costs 2 ms for each MB** on our virtual machines, whose hosts provide
memory only when it is used. The collector touched new pages in two ways:

- It promotes objects to the bottom of the heap, further up each time, while all threads are stopped.
- It puts new objects at the top. The heap began small, grew when pauses became frequent, and shrank after each marking. So the top moved to new pages just when the server was busiest.

A small heap also let eden fall to 128 MB, with a pause every half second. And the growth of compiled code began markings of its own, each with its mixed collections.

## The options

| Option | |
|---|---|
| `-Xms` as large as `-Xmx`, with `AlwaysPreTouch` | Removes every fault. But each server would take 12 s of CPU and 6 GiB as it starts, however idle. A restart must serve within 10 s |
| Allocating large arrays, which G1 puts at the bottom | Not built. Clearing them holds up every pause, and they are still in the way during the next one |
| **A heap of fixed size, whose pages a thread asks for 128 MB ahead of the old generation** | Built (`HeapPages`). Pages take memory only once they are near use |

Mixed collections are also spread over 32 pauses and not 8, and code and classes start no marking. `squall up` keeps a growing heap, since its servers share a machine.

## What it gained

Three servers with different options in one cluster, on shared cores of a crowded host, under `release-day`'s mix at x0.2. Figures are for 50 s, and the pauses are long because the servers had to wait for cores.

| | Pauses | Time paused, ms | The kernel's CPU in them, s |
|---|---|---|---|
| As it was | 24 | 2,484 | 0.42 |
| A fixed size | 21 | 2,960 | 0.36 |
| And `AlwaysPreTouch` | 19 | 1,457 | 0.02 |
| *Another run:* as it was | 41 | 2,261 | 0.86 |
| As built, on two servers | 11; 10 | 832; 676 | 0.18; 0.13 |

On an idle machine whose memory had all been touched, `-Xms5g -Xmx5g -XX:+AlwaysPreTouch` cut the pauses of `zone-squeeze-short.toml` at x2.5 from 148 to 91, and the longest from 59 to 29 ms.
That was one run each, and the host took twice as much from the first. The form that was built has not been timed by itself there.

Without concurrent refinement, one server of two saved 0.02 core, and was paused half as long again. So it stays on, [as before](stalls-under-load.md).

**The price** is memory. A busy server's old garbage now grows to 45% of its heap before the first marking. On a host whose memory is all present, as it is once a machine has been busy, only the rarer pauses are gained.
