# Using the whole reclaim warning

## The problem

A worker had one timetable of 20 s for all its jobs, with 8 s to save. Given 120 s, a job that needed 12 s ran on for 88, lost its save, and
left 23 s unused. A warning of 30 s was acted on at once, by a whole zone in the same instant.

## The timetable

Each job is now signalled when its own save time and a margin of 4 s are left. The margin covers a second of lateness, the checkpoint and the release.

| Choice | Why |
|---|---|
| One random head start for each worker, not for each job | A worker's saves then share a message, and a server pays by the message |
| A head start of up to a sixth of the warning, and 8 s at most | With 8 s, a warning of 30 s would leave a default job as little as 10 |
| One second beyond the save time before TERM | `sleep 12; save` with `--save-time 12s` would otherwise always lose |
| A warning under 5 s counts as TERM | It more likely comes of a wrong clock, and giving up early gains nothing |
| Google's flag means 29 s, if the call before found it clear | It names no time. A shutdown that begins at once sends TERM, which overrides it |

## Asking a job that may refuse

Slices ask a job to save, and leave it running if it does not. Our first plan was to let its exit code count again after the save time.
But the manual's own `trap 'save; exit' USR1`, with a slow save, would then pass a job that is half done. So a request never
lapses: the first save after it, however late, hands the job back.

A job with a handler that exits unsaved within the save time is handed back too. It may have finished, but `upload && save; exit 0` looks the same
when the upload fails. A job with no handler is not signalled at all, since the signal would kill it.

## The numbers, as built

So that a zone does not save all at once, each worker is early by its own random time: up to 5 s on a notice of 30 s, and up to 8 s on a
longer one. On a notice of 2 minutes, a job with the default save time runs on for 100 to 108 s. One whose save time is longer than the notice is signalled at once.

Two seconds before the end, every lease that is left is released. A job that had already exited gets its result instead, even if its
`--finally` still runs. The worker exits as soon as it holds no job, so prompt jobs make all this take about a second.

A shutdown may send TERM to the jobs before the worker, and a job can then save anything and exit with any code. So
[a save or an exit counts](../docs/jobs.md#when-a-save-and-an-exit-count) only a second later, if no TERM has reached the worker or its idle child, `squall-sentinel`.
If the sentinel dies, running setup scripts have failed and running jobs are handed back: up to 15 times for one job, or four on one machine.

A job that reboots its machine looks like any other shutdown, so a TERM with no notice before it [may count against the jobs](../docs/jobs.md#retries) that saved nothing. After three that count, a job
waits 10 s, and a machine starts the next such job only when the last has outlived the point at which its shutdowns came. A cloud's notice, Ctrl-C and `squall fleet drain --now` never count, so drain workers that a script restarts again and again.
