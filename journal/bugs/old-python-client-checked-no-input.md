# Upgraded servers let 0.5.0's Python client submit faulty scripts

Found by a model that ran that client's own tests against this release. It was never released.

**How it showed.** An input's sourced file with Windows line ends, or a script that read `PBS_ARRAYID`, was taken in silence. 0.5.0's servers refused both, since such a job can pass untested. Servers are upgraded before clients, so every user would have met this.

**Cause.** That client sends only the files that a reply names. When the servers stopped following scripts, their replies named none.

**Fix.** A reply names every file, so the old client gets the same rule as the new one.

**Test.** `thePythonClientOfTheLastReleaseIsLedToAFaultyFile`.
