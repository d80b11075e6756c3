# A failing test behind `setsid` passed at once

Found by a tester, a model, who submitted `bash -c 'cd x && setsid ./test'`. It failed at the desk.

**Cause.** A command leads its own session, and so its process group. There `setsid` forks, and its first process exits with 0. The worker then stopped the test as a leftover.

**Fix.** A job's command that exits with 0 under the name `setsid` fails with code 1 and a note, if it cannot have waited: it has collected no child, or the command's words show `setsid` only without options.
To fail every such command that leaves a session leader behind would also fail `setsid -w` around a test that starts a daemon.

A tester, a model, then found that `setsid "$SUITE"` passed, and that a simulator's `setsid sim &` failed a `setsid -w` in a script file. A quote now begins a program, and a `setsid` in the background is passed over.

**Tests.** `SetsidTest`.

**Cost.** One more read of /proc for each job. A job that ends on purpose by detaching something, which was killed anyway, now fails; so do `setsid --version`, a `-w` in a quoted variable, and one in a script file after a plain `setsid` in the foreground of the command line. Setup and finally scripts are not checked.

## Open

A script file that runs another program and then says `exec setsid ./test` still passes, as does such a command line if `setsid` is followed by an option or an unquoted variable.
The kernel keeps a process's count of collected children across an exec, and has dropped its arguments by its end, so it looks like `setsid -w`.
A command that led no group would mend this. That takes a second process for each job, and was not tried.

A later tester, a model, saw two more, once each: `setsid "true"; exec bash w.sh` now fails though `w.sh` uses `-w`, and `/bin/true && setsid -f false` still passes.

**Closed.** [No command leads its group](../job-folders.md#no-command-leads-its-group), and nothing reads its words. `StartTest` replaces `SetsidTest`. `setsid -f` passes, as it does at a desk, and its program is named as killed work.
