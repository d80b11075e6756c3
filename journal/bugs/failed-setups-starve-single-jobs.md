# Jobs with failed setups kept all others from starting

Found by a tester, a model, who ran one script against this build and 0.3.0. It was in no release.

**How it showed.** 600 single jobs had one setup script and a seed each, and it failed for the first 400. One worker was granted 300 leases a second, one job reached epoch 1,900 in a minute, and none of the 200 good jobs ran.
0.3.0 tried each once, and passed the 200. Nothing was lost.

**Cause.** Once a queue had 256 lanes in a partition, a job whose setup had failed went back to the lane of any setup, which bars no machine. It was put at the back, but a batch gives its lowest index first.

**Fix.** Such a job goes to one of 256 more lanes, by the first two digits of its setup's key. A machine is kept from that lane while any setup with those digits has lately failed on it. A lane for each failed setup would have no bound.

**Tests.** `DispatchTest.jobsWhoseSetupsFailedOnAMachineDoNotReturnToItHoweverManyTheyAre`, which failed. On a real cluster the same 600 jobs now take 600 leases.

**Cost.** Past those first 256, a job whose setup failed once by chance may wait behind one in its lane whose setup always fails.
