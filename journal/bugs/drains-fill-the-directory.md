# Drains could fill the cluster's directory

Found by a tester, a model, who read the limits. Another then filled it on real servers with 1,000 long labels.

**How it showed.** Only the number of drains was limited, to 10,000. Each stores its name twice, so 7,000 with names of 60 bytes, or 2,000 with the longest, take all of the directory's 1 MiB.
A full directory refuses every change that makes it larger, such as a new token or server, and the next drain is told to repeat its call.

**Fix.** Drains may take three quarters of it. The next gets 413, and is told to lift some or to drain by label.

**Test.** `DrainsTest.drainsLeaveRoom…`.

**Cost.** With names of over 26 bytes, fewer than 10,000 drains fit. A cluster that has more keeps them, and takes no new one until enough are lifted.
