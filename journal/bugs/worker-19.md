Found by the models that searched 0.2.0 for bugs.

Open. A bare rename of a checkpoint from `/tmp` still fails. The other two parts are mended.

**`shutil.move` lost its last save.** From another mount it copies in place, closes, and only then sets the file's times and mode. That last step
shows that the writer outlived its close, so such a copy now counts, unless the job is killed at that moment. A wrapper that runs `chmod` on what a killed
program left, and then hides its exit code, is mistaken for that. Shown by `CheckpointFileTest.aCopyThatGetsItsModeAfterTheClose...`.

**A test that a shutdown cut short passed,** if the worker got its own TERM over a second later. The watchdog is a descendant of the worker like any job,
so it now reports each TERM that it gets. The exits of the jobs that ran then are no verdicts. The worker does not leave on it, since an operator may
have meant only the jobs. A job may send that TERM itself, so its fifth such attempt on one machine counts, or its 16th in all. Shown by `StraySignalsTest` and
`faults/test_worker_signals.py`. Cost: a job that lived through the TERM unharmed runs again too.

**`os.replace` from `/tmp` fails the job,** with EXDEV. The kernel renames only within one mount, and a mount is what hides a job's neighbours. The
job's output now says what to do, and `faults/test_worker_saves.py` has the failing test. These were weighed again, and the second was tried:

| Way | Why not |
|---|---|
| A `TMPDIR` inside the job's folder | Jobs that share a board through a lock file in the temporary folder would silently stop sharing it. That gives wrong verdicts, where this fails loudly at the first save. |
| That `TMPDIR` only for the attempt after such a failure | The same loss of a shared lock, and it does nothing for a literal `/tmp`. |
| Cover each neighbour and leave the job's own path bare | Tried with `unshare` and `mount`. The rename worked. But the job then read the secret of a neighbour that started later, and of one whose folder was removed and made again. |

A rename needs a path to the job's folder that crosses no mount. Each folder on that path is then the real one, and shows whatever is made in it later. Only folders that are all made in advance, and shared by
all of a machine's workers, would avoid that: see [confinement.md](../confinement.md). `--no-confine` allows the rename.

**Closed** for `tempfile` and `mktemp`: each job has [a `TMPDIR` of its own](../job-folders.md), on the mount of its checkpoint. A literal `/tmp` still cannot be renamed from.
