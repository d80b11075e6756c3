# fleet-10: `Retire` named a busy machine as having left

Found by the models that searched 0.2.0 for bugs.

A server forgot that a name had left only if it came back to that server. Each server now also names those that are connected to
it, and the answer leaves them out. If a server within reach does not answer, none is named, and the caller repeats the call as
usual.

Test: `DrainsTest.aRetiredMachine…`. The new field between servers is part of peer protocol 4.
