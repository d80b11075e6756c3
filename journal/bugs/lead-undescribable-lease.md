# lead-undescribable-lease: a lease that cannot be described is tried for ever

A lead of the models that searched 0.2.0 for bugs.

Left as it is, by reading. Such a job is granted to nobody, its lease runs out, and the leader logs the cause each time. It holds
up no other job, and can be cancelled. To end it the servers would have to write a result, which they never do. The only known
input that led there is [access-9](access-9.md), which is mended for stored sweeps too.
