# `submit` said "bad input" of jobs that it had made

Found by a tester, a model, who sent the command's output to a full disk.

**How it showed.** `squall submit -- true > /dev/full` exited with 2, which means bad input, and the job ran. A script that tried again made it twice, and nothing gave the first ID.

**Cause.** A failure to print was reported like a failure to read a file.

**Fix.** `submit` and `rerun` then exit with 3, as when the outcome is unknown, and give the ID and the key on standard error.

**What failed.** The first fix passed its test and not the real command, as another tester, a model, showed. The real output is buffered, so the last flush failed again and gave 2. The test now has that buffer.

**Test.** `SubmitTest.jobsWhoseIdCannotBePrinted…`.

**Cost.** They exit with 3 at a closed pipe too, where it was 141.
