# leases-6: a vanished machine's long polls kept taking a job

Found by the models that searched 0.2.0 for bugs.

A pull was held for up to five minutes, and a machine that vanishes closes no connection. Each of its pulls in turn was granted
the same job.

A pull is now answered after at most 20 s, so with the default lease its last grant is back within 50 s. The limit does not shrink
with shorter leases, which keep the minute anyway. Test: `LongPullTest`. Cost: a worker that asks for a longer wait gets an empty
reply, and must ask again.
