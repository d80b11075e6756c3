# A command of `squall exec` was killed as it began, or outlived its job's attempt

Found by one failed run of `GuestsTest.commandThatEndsTheJobStillGivesItsOwnExitCode`, on a crowded machine.

**How it showed.** A command that made its job end was killed at once, with no output, though it has a second to end by itself.

**Cause.** Another thread starts the command, and then tells the event loop. If that thread lost its core in between, the job ended first, and
the attempt saw no command to wait for. For the same reason an attempt that was stopped could end while such a command still ran.

**Fix.** An attempt also waits for commands that are being started.

**Cost.** If such a start hangs on storage, the attempt ends up to 6 s later.

**Test.** That one, and `commandThatNobodyReadsWaitsAndDelaysNoStop`. No test can hold that thread there. With a pause of 60 ms planted in it,
the first failed before the fix, the second failed with half of the fix, and both pass with all of it.
