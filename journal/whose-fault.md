# Keeping a machine's trouble out of verdicts

## The problem

The worker took whatever an attempt ended with for the test's result, unless [many failed in a row](bad-machines.md). That
guard misses any trouble that lets some jobs through, since one success clears the machine. It also erased real results.

One run of each case, on one server. The short worker had 64 slots, and from the fourth row on a sound one of 4 slots stood beside it.

| Case | Before | Now |
|---|---|---|
| TERM to 40 jobs that trap it, and 0.2 s later to their worker | 40 succeeded | 40 queued again |
| TERM during the finally script of a failed job | Queued again | Failed |
| The work folder emptied; a 15 s freeze of a 5 s job with a 10 s limit | 200 of 200 failed; timed out | All passed |
| 96 descriptors, 5,000 jobs | 51 failed | None, and 61 handed back |
| 40 inodes, 500 jobs | 45 failed | None, and 54 handed back |
| Room for six jobs' files, 500 jobs | 9 failed | None, and 58 handed back |
| A read-only work disk, 20 jobs | 20 failed | None, and 21 handed back |
| 70 processes, 300 jobs | 253 failed | None, and 75 handed back |

## A shutdown that reaches the jobs first

A job that traps TERM and exits with 0 looks like any other success. Only the worker's own TERM, a moment later, tells.

| Option | |
|---|---|
| Hold only exit code 143 | What we had. It passed the jobs that handle TERM. |
| Hold only if the command has a handler for TERM | `sleep 600 & wait` has none, and exits with 0 if `sleep` is hit first. |
| A sentinel process that reports its own TERM | It says nothing of the order in which the others are hit. |
| Hold every exit code for a second, with the slot free | Chosen. Each result, and so each step of an `--after` chain, comes a second later. |

Only a signal voids the held verdicts. A cloud's notice or a drain signals no job, so those that have exited keep theirs.

The hold had three effects that we did not foresee.

- The limit on unreported jobs would have capped a worker at four results a second for each slot. Held verdicts are now outside it.
- A broken machine asks whether the neighbouring jobs passed elsewhere, and their passes were now being held too. `BadMachineTest`
  caught it, with 30 jobs of 200 ms on three machines. A machine that finds no evidence now looks again once those verdicts are due.
- `sleep 0.2` was recorded as running for 1.2 s, since the servers time an attempt. A result now says how long it was withheld.

A finally script must not be told `failed` of an attempt that is then handed back, and a failure must not be erased once its script
has begun. So after a failure the script waits out the second. After a success it starts at once, since that is the common
case: a shutdown in that second then only costs a second run.

## When a verdict is earned

It used to be earned when the folder was gone. Now it is earned when the command exits or breaks a limit, so leaving during the
finally script, while daemons are dying, or in the grace period of a timeout erases nothing. A leaving worker also used
to hand back four or more held failures unexamined. It now judges them as at any other time.

## A machine that vanishes during the finally script

A result was sent once, after the script. So a failed test whose worker was killed in those minutes ran again, and could pass as if it had never failed.

| Option | |
|---|---|
| Send the result first | The script could no longer write `SQUALL_RESULT`, and `wait` would return before the uploads |
| Carry the verdict in a checkpoint | A retry and `--keep-checkpoint` need the real one, and other languages' workers would hand ours to the job |
| The servers record it when the lease runs out | Servers never write a result |
| **A provisional result, which later leases carry** | Chosen. It costs one bit in a running job's row, and a key in the store while the script runs |

A pass stands too, though running the job again would get its upload done. A failed script never changed a verdict, and one rule is easier to
rely on. But a pass's script does not wait for the second's hold. That would cost every such job a second of its slot, to save a rare second run.
Sending the pass before the hold is over was ruled out: a shutdown that also cut the network would leave a false pass with the servers.

A worker in another language that ignores `provisional` in a lease runs the job again, as before.

## Shortages

Before the command starts, the system's error says whose fault it is, and the default is the machine's. The job's own faults
are a short list: no such program, no permission, arguments that are too long, and shipped files that no folder could hold.

Afterwards there is only evidence, and the job may have made it. So such an attempt counts as a doubt, and the fifth gives a verdict.

| Option | Why not |
|---|---|
| Probe the machine after a failure, by making a file and a process | The job's own exit has freed what was short. |
| Take no jobs while the disk is nearly full | A fleet's only machine might still run every job that it is given. |
| Count every attempt on a full disk against the job | The job at the head of the queue is the one that each new try gets, and would be failed for it. So trouble that was there before it started never counts. |
| Believe "No space left on device" alone | Tests print it on purpose. We do believe "Cannot fork" alone, since no counter shows a refusal under `ulimit -u`. A wrong guess costs four more runs. |
| Poll the checkpoint file when no inotify watch is left | Polling cannot tell a rename from a write cut short, so a job's last save would be lost. |

A worker in trouble offers only the slots in use, and grows by half each second after a wait. Our first wait had no random part. On
simulated time, 20 machines then stayed in step, each was given the same disk-filling job again, and none of 500 such jobs ended in 90 s.

No new job may take the last 40 descriptors. Without them the worker could not read `/proc`, and would take a job's daemons for gone.

That reserve was first 16, and judged by the lowest free number, which any gap made look ample. Nor did it allow for several starts and removals at once. A test's sweep then once hung for good.
Seventy more runs did not show it, but two of four did when we took the worker's last descriptors away for milliseconds at a time. A class had failed to load, which Java never tries again, and a future had hidden the error, so the worker renewed
the lease of an ended job for ever. Now the free descriptors are counted, all jars are opened at the start, and such an error ends the worker.

A job that fills a small disk on each of two machines failed after five attempts and 2.5 s.

## What still passes for a verdict

- A shutdown that reaches the worker more than a second after its jobs.
- A failure on a disk that another process filled and freed again before any job started or failed.
- A job that a neighbour starves of disk or memory in five attempts out of five.
- Trouble outside the machine, such as a licence server that is down. `--retry-on` is for that.
