Found by the models that searched 0.2.0 for bugs.

A worker of 1,200 slots, whose jobs each saved 1 MB, ran out of heap while the saves waited for credit.

A job has at most one save waiting, but the heap was 1 GiB for any number of slots. From 100 slots, the launcher now adds 3 MiB of limit for
each. The heap grows only when that is used. Reading a save only once there is credit was not chosen: a job may overwrite its file
meanwhile, and a hand-back reads every job's last save at once anyway.

Test: `faults/test_hosts.py`.

Cost: such a worker may take that much memory, which `--memory` should leave free.
