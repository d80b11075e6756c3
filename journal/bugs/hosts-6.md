Found by the models that searched 0.2.0 for bugs.

A worker that started on a full disk exited with 2, as for bad options, and the shipped unit never started it again.

A start that fails for want of space, files, memory or processes, or on an I/O error, now exits with 1. Other failures still give 2, so
`boot-worker.sh` still sees real refusals.

Test: `faults/test_hosts.py`.

Cost: Java gives only the text of such errors, so they are known by their words.
