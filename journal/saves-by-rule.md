# Saves by rule

## The problem

The worker disturbed a job, and then guessed what the job had made of it. It read bash's table of traps from memory, parsed scripts, searched output for
"No space left", and counted threads to tell whether a suite might save a killed test. Each guess that was mended made another wrong, and eight known issues
were left. In one, a suite that always fails passed.

Now a guess may cost work, but never a verdict. [Writing jobs](../docs/jobs.md#when-a-save-and-an-exit-count) has the rules, `SaveChannel` applies them, and `Decision` judges an attempt.

## What was tried before, and failed

| Guess | Why it cannot work |
|---|---|
| A write in place counts if the job lives 0.3 s longer | 9,000 bytes cut at 512 leave the same events as a whole save of 512 |
| Drop it if the output names a full disk | Tests of full disks print that, and real errors go to log files |
| Signal every process that has a handler | Tests have handlers too, and a bash with a trap on `EXIT` seems to have all |
| Trust a save on TERM unless the job has threads or an event loop | A trap that only logs, or a loop on `poll`, goes on just as well |

A prototype of the rules ran 14 shapes of job 60 times each, always with the intended result. It also showed that the second of waiting cannot go: with TERM sent to children
first, 100 ms apart, 0 of 60 runs were right without it, and 60 with it.

## Choices

| Choice | Why, and what lost |
|---|---|
| The sentinel simply dies of TERM | The plan was to block TERM and read the pending bit. A fatal signal stays pending too, from the moment of `kill`, and a death also wakes the event loop. The next job gets a new one |
| After TERM to all, jobs are handed back at once | They used to run on, though nothing that they did could count |
| The first save ends the wait, unless `--save-time` was given | Always waiting would add 8 s to each slice and preemption of a job that saves and goes on. Telling a save that was under way by its draft's age missed uploads. Under the default, a job may now resume from a periodic save that ended after the signal |
| A process that catches all signals is picked last, and its answer counts only if it exits by itself within 2 s | Go programs and a bash with a trap on `EXIT` look alike. At first the answer was dropped only if it died of the signal in that time, which a slow trap outlasted. Now such a job that goes on must name itself |
| `timeout` is passed by name | It catches TERM only to send it to its whole group |
| A command that takes no signal is not sent it | It could only die. It is sealed and stopped instead |
| A kill for memory is trouble if it is in the worker's control group | The machine's counter includes strangers, and would erase real failures and seal saves on every shared host. It still explains exit code 137 |
| Refused forks are read from `pids.events` | `ulimit -u` has no counter, so it is [bounded](bugs/fork-refused-by-ulimit.md) |
| A passing job's waiting saves are dropped | Nobody can resume from them, and its slot is free at once. A job that fails just after a save keeps its slot for up to a second |
| The clients name the first living process that loads or saves | A program may save only in its handler, and a test that it starts must not take the signal from it |

## What the first version got wrong

Twenty sound suites in shell, Python and Java were each reclaimed three times on a running cluster. Six recorded failures of tests that pass. Now none does, nor through shutdowns or preemption.

| Wrong guess | What happened | Now |
|---|---|---|
| An undeclared TERM is harmless to a process with no child | Tests also run inside a process. `unittest` took a handler's `sys.exit` for a test's error. Every JVM handles TERM, and one hook that closed a pool failed 13 tests of 16 | No save follows a TERM that the job did not ask for |
| Only a parent that is in `wait` can see the saver end | `$(...)` and `subprocess.run(capture_output=True)` wait on a pipe, and saved the death before the worker's next look | All of its ancestors are paused |
| Nobody beside it can | The next program in its pipeline did | The worker holds the saver's pipes open. Pausing all others would also pause a simulator that the saver must ask for its state. A peer on a socket still sees the end |
| With one process signalled, inherited handlers never run | `multiprocessing.Pool` ends its helpers with TERM. They saved step 0 over step 5 | The Python client mutes them again |

## A verdict during the finally script

That holds even if the machine vanishes. A second after the command exits, once it is clear that no [shutdown](../docs/workers.md#reclaim-warnings)
caused that, the worker leaves its exit code, output and result data with the servers. If the lease is then lost, the job's next
worker records them, and runs neither the command nor the script. The attempts show a lost one with the exit code, and then one that took no time. The same goes for a [provisional failure](../docs/workers.md#trouble-that-it-cannot-see).
A worker of version 0.1.0, or one of your own that ignores a lease's `provisional`, runs the job again instead.
A failure that outlived its machine is leased only to a worker on a stream, never to single calls.

| The command | The script starts |
|---|---|
| Failed | Once the servers have the verdict, or after 5 s without an answer from them. The worker then goes on trying to send it. |
| Succeeded | At once. If the machine goes within the first second, the job runs again, like any other. |
