# One pipeline for a call

## The problem

A single submission cost three servers 382 µs and a read 140, against floors of 130 and 35. The profile was flat. But counting
each thread's wake-ups beside its CPU showed a pattern: a submission cost about 300 µs, and 35 more for each wake-up. A call
passed from a callers' loop to the front's loop, to a replica's loop, usually to another server, and back the same way.

## What each step gained

Three servers of 2 cores with TLS and 1,500 machines took 5,000 submissions or 10,000 reads a second from 60 Java clients. The
steps were switches that took turns of 3 s within one run, on a host that others kept busy. Figures are µs on all servers, less idle use, for two rounds.

| With a beat of 10 ms | Submission | Its wake-ups | Read | Its wake-ups |
|---|---|---|---|---|
| Through the front's loop | 426; 466 | 4.3; 3.6 | 162; 134 | 1.3; 1.8 |
| Shipped from the callers' loop | 370; 420 | 3.8; 3.6 | 122; 104 | 0.8; 1.0 |
| *Another run:* through the front's loop | 498; 423 | 4.1; 5.2 | 146; 137 | 1.9; 1.8 |
| From the callers' loop, which sleeps until the beat | 383; 352 | 3.4; 3.2 | 107; 93 | 0.5; 0.4 |
| And clients go to the leaders | 323; 327 | 2.2; 2.3 | 89; 86 | 0.4; 0.4 |
| *A third run, with a cheaper store:* all of those | 333; 260 | 1.8; 2.0 | | |
| And a beat's shipments wake a replica once | 299; 247 | 1.7; 1.8 | | |
| And the log gathers a wave for up to 1 ms | 245; 233 | 1.6; 1.7 | | |
