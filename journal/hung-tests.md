# Hung tests

In a trial, a test hung and there was nothing to do but wait or cancel. A cancel gives no result and keeps no files, and nobody could see what the test was doing. [The manual](../docs/running-campaign.md) says what was added. This says why it has that form.

## A visit is a series of plain calls

`exec` and `logs --file` are *visits*. The obvious design is a stream from the user through a server to the worker. It was rejected: it would end with either server, would need its own flow control beside the renewals, and has no form in JSON over HTTP, which the Python client speaks.

Instead each call asks the worker one question, on the channel that `logs` already used for a running job's tail. All state is on the worker. Output comes in numbered pieces of 32 KiB, of which the worker holds the latest, and input goes by offset. So any call may be repeated through any server, and a visit outlives servers. Nothing is read ahead, so a slow reader blocks only its own command. A worker's stream has at most 32 such questions open, which bounds what can be in front of a renewal at about a megabyte. The price is speed: one piece for each round trip.

`exec` first asks the worker whether it would run a command, then writes the mark and the record of the action in one entry, and only then starts. So no command runs off the record, and `--no-exec` leaves no false mark. The worker remembers ended visits for a minute, so a late repeat starts nothing.

## Inside the job's confinement

A command with fresh namespaces of its own would be as confined as the job, but could not attach a debugger to it. So it joins the job's mount and user namespaces. It is a process tree of its own, so its memory does not count against the job's limit. It is killed before the job is signalled, since a debugger can keep a job from its signals.

A file is opened by the worker, one name at a time from the job's own root, with the job's user's rights, and no link out of the folder is followed. Running `cat` as a guest would have been simpler, but an image need not have one, and `--no-exec` would have had an exception. The file stays open, so a follower gets the last lines after the folder is gone.

Files are not read by offset. A caller could then fetch a secret a byte at a time, past the masking. A visit masks one stream from its start.

## Silence

Output must cost nothing more, so the worker asks a job's runner for its silence only when the limit could have been reached. The runner's clock decides, which stands still while the machine is frozen. Whether the machine starved the job is judged over the silent time alone: an hour of healthy running would hide five starved minutes.

The outcome is `timeout`, and no new one. Every rule for timeouts then holds as it is, and older clients read it.

## Fail

`fail` uses the same order to the holder as `requeue`. But the holder may vanish, or the job may pass a moment before the order arrives. If either could undo it, the command's "Failed 1 job" would be untrue. Two ways were weighed:

| | For | Against |
|---|---|---|
| The servers write the result at once, as for a cancel | Simple | The output and files, which are the reason to prefer `fail`, would arrive after the result |
| The order fixes the verdict, and a holder writes the result | One result, with its files | The result comes a renewal later |

The second was chosen. The order stores a provisional result, as `--finally` does, so a next holder only records it. Any result that comes after the order becomes `Ending.Aborted`.

## More memory

A kill for memory below `--memory-up-to` is a hand-back, and the worker decides that, since its lease has both sizes. Had the servers turned a failure into a requeue instead, the worker would already have blamed its machine, told the finally script and left a provisional result. The new size is one more layer over the changes of `update` (`Batch.changes`), so lanes, leases and views needed no case of their own.

## Measured

The aim was a last result at most 6 minutes later. [The figures](past-runs/campaigns.md#hung-jobs) meet that for one job in 10,000, and for about 20 at the very end. They miss it by far when all of the last 400 hang. The runs with one hung job in 10,000 ended 3 minutes before those with none, which is unexplained, so smaller differences mean nothing. The scenario as it is, with its harness and readers, overloaded three cores, and lost 14,001 leases.

## Left

- No terminal for `exec`.
- A worker is found by its name, so one who has stolen a worker's token can answer falsely for a running job's figures and latest output. [A visit needs the lease's secret](bugs/namesake-receives-an-exec.md).
