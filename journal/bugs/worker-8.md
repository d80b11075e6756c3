# In a container, a half-written checkpoint replaced the good one

Found by the models that searched 0.2.0 for bugs.

The worker keeps writers out with a lease while it reads. Root without `CAP_LEASE` gets none on another user's file, and took the
refusal for "no writer". Writes after a close were ignored too.

The thread now takes the file owner's rights to ask for the lease. Apart from that, a write makes the last close void, and a read is
dropped if a write is heard of by its end. That alone serves where there are no leases.

Shown by `faults/test_worker_saves.py`. It costs nothing.

A write in place now [fails the job at once](../saves-by-rule.md), so the first reproduction no longer gets as far as its half-written save.
With a draft that is renamed while it is still being written, the job resumes from the last whole save.
