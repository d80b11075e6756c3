# Which known issues are limits, and which are bugs

## The problem

At 3c10139d the README listed 54 known issues, and the list grew with each round of fixes. About half of its first table
had an argument that no code could mend the row: it has a *twin*, another situation that leaves the same evidence and
needs the opposite answer. Fixes for such rows had been guesses, and each guess made new rows. But "impossible" is also
the easiest way to drop a bug. So a model that wrote neither the code nor the argument tried to break each one, by
reading the test and looking for evidence that would tell the twins apart. Nothing below was built as a prototype.

## What was tried

| Row | The attack | Outcome |
|---|---|---|
| A job that reserves the disk outside its folder never ends | Promise 1 wants an end, and the twin (a stranger fills the disk during every attempt) can be failed by name | **It fell in part.** Such attempts now count against the job, which fails at the fifth. While every disk stays full it still waits, as its twin must |
| A resumed suite forgets a failure that no report showed | Count no save until a report exists | That takes checkpoints from every long test that reports at its end, and misses a second program that crashes with no report. It stands, as a fault of the job |
| The same | Fail a resumed attempt that skips a case which no report has passed | A suite can omit the case instead, so sound suites would fail and the faulty one would still pass |
| A container loses result data | Put the file inside the job's folder | [That breaks `git clone URL .`](job-folders.md), and a container that mounts nothing still loses it |
| A flaky test passes unmarked | Mark the job when word comes late | A gate may have read the result already, and a vanished machine sends no word |
| Six shutdowns fail a job | Ask the kernel who sent the TERM | The init system sends it, both for a job's `reboot` and for a stranger's |
| A broken machine leaves unjudged | Run its failures again after it has gone | A pass would then erase a flaky test's true failure, which is a false pass |
| IDs and epochs repeat after a snapshot of memory | Put fresh random bits in each | The generator is in the snapshot too, unless the hypervisor reseeds it. Acknowledged data is already lost by then, so this is outside the model rather than impossible |
| A removed server gets tokens | Certificates that last a day | That narrows the gap to a day, and lets a wrong clock or a long shutdown stop a sound cluster |
| A job reads a new folder store | `store set` waits until all workers have hidden it | A cut-off worker never answers. Showing a job only listed folders would close it, and that is `--image` |
| A late plain renewal | Echo a stamp, as streams do | The plain call's body is fixed, and a worker that sends no stamp must still renew |
| A copy stops the real cluster | Ignore notes if this cluster has served since | So has an old disk that was booted by mistake, which is the case that the notes are for |
| An exact clone deletes files | Delete only after a week | The clone would then delete them after a week |

The other arguments were read and no attack was found: a copied report, a share that is full for a moment, a private
`$TMPDIR`, an optional module, a suite that resumes and reports nothing, an entry that is listed only when it fails, a false checkpoint, Docker's root, a moved
cluster, a dead server's claim, a very old disk, a starved handshake, hung disks in an election, and a flood of reads.

## The decision

The rows that stand are in [the limits](../docs/limits.md), each with a test of what Squall does there. That mends nothing.
Twelve rows of the first table and seven of the second moved whole, and five more in part.

Most take the safe side: they wait, refuse or fail by name. A few can still end in a pass, and the page lists them first. In
each of those, the safe side would fail every job of a common and sound kind.
