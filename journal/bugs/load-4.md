# A reader that was paused once stayed starved

Found by the models that searched 0.2.0 for bugs.

**How it showed.** While submissions kept waiting, a reader that once asked 100 things at a time got about 37 answers every 8 s from then on, and no refusal.

**Cause.** One burst or one expired read paused its connection. While submissions waited, every pause lasted 8 s, and what had piled up meanwhile paused it again after 32 calls.

**Fix.** A pause starts at 125 ms in every case. One that runs out earns a ration of refusals, with which the backlog is answered with 429s: 4,000 for each second, shared among a loop's paused
connections, and at least 100 each. Only a connection that uses up its ration is paused for longer. An expired read pauses nobody.

**Test.** `LoadSheddingTest.aReaderThatWasPausedIsAnsweredOrRefusedThoughSubmissionsKeepWaiting`.

**Cost.** Up to about 4,000 more refusals a second on each loop in a storm of reads, each about a third of a read. A small `poll-storm.toml`, run twice beside the release on a crowded machine, answered about 16% fewer reads and refused about 9% more,
with submissions' p99 at 195 and 116 ms against 177 and 100. No lease was lost. `release-day.toml` was not run again.
