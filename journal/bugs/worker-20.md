# A work folder on NFS

Found by the models that searched 0.2.0 for bugs.

A lock on a folder shows only on the machine that holds it, so a worker that started elsewhere removed live folders. And NFSv4 refuses
a lease as if there were a writer, so checkpoints and result files were never read.

On a file system that machines share, a worker's folder now has the kernel's boot ID in its name, and a worker clears up only after those
of the same kernel. A refused lease means nothing there, and the events alone say whether a save is whole.

Shown by `faults/test_worker_saves.py`, on a library that answers as NFS does. No real NFS was tried. Cost: on shared storage, the folder of a
machine that vanished or rebooted stays until someone removes it.
