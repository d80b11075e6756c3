# t7-operator-2: one full disk kept deletes from freeing space on the other servers

Found by a tester, a model, who filled one server's disk with another file, and later deleted all jobs.

**How it showed.** The two sound servers kept all their 473 MiB for minutes, and sent the third 25 MB/s that it dropped.

**Cause.** The full server dropped each chunk in silence. Its leaders held a view of their stores for 60 s for each try, three at a time, and `SpaceReclaimer` does nothing while a view is open.

**Fix.** A server that cannot take a snapshot names the group in its pulses, as in [t7-core-1](t7-core-1.md). The leader then ends the transfer, and starts none until the group is no longer named.

**Test.** `CatchUpRoomTest.whileItsDiskIsFullItIsSentNothing`.

**Cost.** A snapshot that meets a full disk starts again, where it used to go on if room came within 30 s.

**Measured.** In the tester's case, both sound servers had their space back within 15 s of the delete.
