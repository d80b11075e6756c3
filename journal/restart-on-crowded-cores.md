# A restart on crowded cores

## The problem

A server that restarts beside a dead one must serve within 10 s. Under the audit's load it took 12 s on four cores of its cluster's own, and 24 s beside 12 busy loops. Others had seen 86 s.
A server that had been away for half a minute took 28 s to catch up, and 25 s of CPU, though a warm one applies those entries in under 3 s.

All figures but those at full size are from a machine at a load average of 60, where a second of CPU does about half of what it does on an idle one.

## Where the CPU went

| A server with TLS, in seconds of CPU | Until it listens | Until it has caught up, in a middling restart |
|---|---|---|
| The optimising compiler | 1.7 | 3.0 |
| The quick compiler | 0.9 | 2.0 |
| The main thread | 1.4 | 1.4 |
| The replicas' loops | 0 | 1.7 |
| Callers, peers and the front | 0 | 1.4 |
| All | 4.3 | 10.2 |

Half was compiling, and yet most of the rest ran in the interpreter. That was the find. We restarted two followers of five side by side, under one load, each with 0.7 of a core and its own flags.
With `TieredStopAtLevel=1` one caught up in 20 s. The other fell further behind. Their logs of compiling and their profiles said why:

| From 12 to 24 s after the start | Only the quick compiler | Both compilers |
|---|---|---|
| Threads of the quick compiler | 3 | 1 |
| Methods that it compiled each second | About 400 | About 45 |
| Its time spent choosing the next method | 0 | 75% |
| The process's time in the interpreter | 14% | 47% |

A server needs about 13,000 methods compiled, which is 4 s of work. A busy core is shared equally among threads, so one thread among twelve gets that slowly. Its queue grows, and HotSpot scans the whole queue for each choice.
[We had seen that scan](cold-start.md#why-compiling-ahead-stalls-a-starved-server), and taken it for a fault of compiling ahead. It happens to any starved server, since methods that training knows are queued however long the queue is.

## What was built

| Change | By itself |
|---|---|
| Keys are read by the JDK, and not by Bouncy Castle. No key is encrypted in memory, the JDK's authorities are not loaded, and ready refusals are made when first needed | CPU until it listens: 3.8 to 2.3 s |
| A method is optimised after 32,768 calls, and not 2,048 (`Tier2InvokeNotifyFreqLog`) | That CPU: 2.3 to 1.7 s. See [the cold start](cold-start.md#later-optimising-and-more-quick-compilers) too |
| Training makes JSON calls, with caps, actions and queries, and compiles whatever runs 16 times | Under 1 in 50 methods takes the slow, profiling form. Not timed alone. With one quick compiler it seemed to do harm, as the queue grew |
| Four quick compilers. The JVM then makes eight optimising ones, which `CompilerThreads` lowers to the weight of two | With three and no lowering, a follower on 0.7 of a core gained 15 s on the log in 20 s, where one with a lone compiler lost 9 |
| A method is first compiled after 1,024 calls, and not 128 | With 512, on 0.4 of a core: 22 s behind after 45 s, against 31. From 512 to 1,024: a restart took 4.6 s of CPU against 5.3, the means of 18 each in turn |

Earlier trials of higher thresholds named none of these flags. The usual ones, `Tier4InvocationThreshold` and its kin, do not govern a method that has a profile from training: it is optimised at its first notice to the JVM.
Optimising takes about 3.6 ms a method and saves tens of nanoseconds a call, so 2,048 calls are far too few unless cores are idle.

| Three restarts beside a dead server, in s (seed 2713, four cores; with 512 calls) | Before | After |
|---|---|---|
| With no other work on those cores | 4.5; 12.0; 9.7 | 4.2; 5.5; 6.0 |
| Beside 12 busy loops | 20.9; 13.0; 23.7 | 9.4; 8.1; 10.2 |
| The server that was away meanwhile catches up, in those two runs | 28; 43 | 10; 17 |

| What it costs | Before | After |
|---|---|---|
| A lone new server with TLS, until it serves on five cores: CPU; time; resident memory | 3.7 s; 1.6 s; 378 MB | 2.5 s; 1.5 s; 328 MB |
| The same on one core: time | 4.3 s | 2.5 s |
| A build of a few changed files, on five busy cores | 45 s | 47 and 52 s |
| The servers' cache | 109 MB | 119 MB |

Rarely used code now stays interpreted for longer. And the optimising compiler has less weight than before when only one of its threads has work.

## What failed

| Tried | |
|---|---|
| Callers wait for the quick compiler (`BackgroundCompilation` off for it) | As good as several compilers on a rationed core. Beside busy loops each wait costs two turns on a core, and the server listened after 8.9 s against 4.0 |
| Dropping stale methods from the queue after 1 or 10 ms, and not 50 | No gain that we could see |
| First compiling after 1,024 calls, with a lone quick compiler | None |
| Ten times the thresholds for untrained methods | They stay in the profiling form for longer. No gain |
| Less inlining by the quick compiler | A quarter less of its CPU, and slower code. The follower gained no more on the log |
| Mapping the cache at a fixed address | None |
| No optimising compiler | Best for a restart. At full size the slots never filled |
| Raising the quick compiler's priority | Not tried. Only a privileged process may, so tests would pass that users' servers fail |

We first blamed the profiling form of the code, and widened training for that. The profile then showed that the code was not compiled at all.

## The least

A restart now takes 4 to 6 s of this machine's CPU: 1.6 to compile, 0.9 in the main thread, 1 to replay, and the rest in calls that arrive meanwhile. None is large, and JDK 25 can cache no compiled code.
So the 10 s hold while a restarting server gets about two thirds of a core.

To keep up with the audit's load, a warm follower needs 0.08 of a core to apply entries, and we put all its duties at about 0.17. Quickly compiled code needs twice that, after about 12 s of CPU to warm up.
So on a quarter of a core it still does not catch up within two minutes: see [the bug](bugs/outages-7.md).
