# A few pulls get 503 in a rolling restart

Found by a tester, a model, who ran the audit's rolling restart on four servers with TLS, at f32f5017. Nothing is lost, and no answer is wrong.

**How it shows.** 8 of 13,327 calls failed on servers that were not restarting, which the audit's check `rolling-restart` forbids. They were pulls with `waitMs` 500, and got
"No job was leased, but a partition that may have some did not answer. Ask again." That was as leaderships went back to the first server, and the second got TERM.
In another run, on four cores, 4 of 15,081 calls took over 5 s. The host's load was 75 to 147 on 32 cores and no control was run, so crowding may be part of the cause.

**Cause, from reading.** An empty reply says that there is no job. So when a pull's wait ends with no lease, `Acquisition.settled` refuses if any partition is marked as stalled, or grants are held while the server reads its drains.
`Link` marks a partition when an entry is 400 ms late, and at once when one is refused or its fate is unknown, as can happen while leadership moves. A failed grant or query for hints does so too. The mark stays until the partition is next heard.
Other calls are repeated for up to 4 s and so outlast a handover. A pull asks once more for hints, and then gives up. Which of these ways the eight took was not traced.

**What a fix would take.** None was tried. A pull in that state would stay open until the partitions are heard and grants are free, look again, and refuse only after the 4 s that other calls get.
It would then overrun its `waitMs` by that much in every real outage, and more pulls would be open just when the cluster is weakest. To answer with no leases instead would be a wrong answer.

**To avoid it.** Repeat a pull that gets 503. Squall's own workers use a stream, and do not make this call.

**Test.** `HandoverPullTest` expects the refusal, on simulated time. On real processes it came with `python3 -m audit run --seed 11200 --cluster four-tls --lease-seconds 30 --deletes --pipelines --faults rolling-restart`.

**End.** Mended as above: the pull looks again every 200 ms for 4 s. That alone did not pass `HandoverPullTest`. A lost question timed out after its partition had been heard again, and made it count as silent once more. The audit's run was not repeated.
