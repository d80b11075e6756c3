# Wrong verdicts of which nothing shows the cause

inherited-18, inherited-27 and inherited-33. Admitted in the manual, and shown by a model that tried the known issues. **Open.**

| What happens | Why no fix is known |
|---|---|
| A share is full for a moment, and a sound job fails | The worker sees an exit code, and healthy disks before and after. It does not know which paths a job writes. A failing test leaves the same record |
| A job copies an old report, and passes | The file is new, and has the bytes of a true run. Times inside it are optional, and a build tool's cached results rightly have old ones |
| Jobs that lock a board in `$TMPDIR` do not exclude each other | Nothing tells a lock from a scratch file. A shared folder would show jobs each other's files, and [break saves that are renamed from there](worker-19.md) |

**Tests.** The three of `test_unseen_faults`, which are expected to fail.

**Checked** by a model that reviewed the checks. All three stand. Squall could compare a report with the bytes of shipped files, but a true TAP report often equals the expected output that was shipped to check it.
