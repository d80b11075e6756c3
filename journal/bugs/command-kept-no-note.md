# A gate that had failed passed after the servers went back in time

inherited-3 and inherited-5. Found by a model that read the admitted limits, and tried them.

**How it showed.** `wait --with-reruns` exited with 1. All disks were then put back from a copy, with no worker left, and it exited with 0. Servers that had been declared lost likewise served a command as a second cluster.

**Cause.** Only a caller's signed position can show such a loss, and each run of the command began with none.

**Fix.** The command keeps positions in a file for each cluster, named by a hash of the secret that signs them. It keeps the newest for each partition, and not only the last that it heard. It cannot know who will answer, so it shows those of its token's cluster and of the four that it used last.

**Test.** `PositionFilesTest`, and the two tests of a later command in `faults/test_gone_back.py`.

**Cost.** Two small files are written by each command. Whoever puts old disks back on purpose must now accept the loss. A user with no home to write in is as before.
