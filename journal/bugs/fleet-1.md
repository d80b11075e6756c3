Found by the models that searched 0.2.0 for bugs.

One server of three that paused for 1.5 s again and again made requeues take up to 130 s.

It stayed the preferred leader, and each new leader handed back as soon as it woke, so its partitions spent most of their time in elections,
which the lease clock does not count. A server that has paused for 800 ms twice, with under 10 s of running between, is now handed no group
for 10 s. A single pause costs nothing, so one long garbage collection does not keep a stopping peer from handing over.

Test: `StutteringServerTest`.

Cost: leaders stay uneven while a server stutters.
