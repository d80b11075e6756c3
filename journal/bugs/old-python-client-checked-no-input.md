# Upgraded servers let 0.5.0's Python client submit faulty scripts

operator-3. Found by a model that ran that client's own tests against f2ec0117, and by one that tested the operator's tools.

**How it showed.** An input's sourced file with Windows line ends, or a script that read `PBS_ARRAYID`, was taken in silence. 0.5.0's servers refused both, since such a job can pass untested.

**Cause.** That client first asks with no files, and sends only those that the reply names. When the servers stopped following scripts, their replies named none.

**Fix.** A check with no files is refused, with the advice to upgrade the client. No later client sends one. The first fix named every file in each reply, which was code kept only so that an old program could run.

**Cost.** That client must be upgraded before it can submit an input with a file that looks faulty, even if no job runs that file.

**Test.** `ScriptChecksTest.aClientThatWouldSendNoFileIsRefusedByName`.
