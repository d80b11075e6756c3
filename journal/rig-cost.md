# What the rig itself costs

A rig that falls behind measures itself. So each of its loops runs a probe timer every 50 ms, and the
report says how late those ran.

## The checker

With 30 million accepted jobs, 10 million of them running, it held 4.3 GB and took 0.85 µs for a
checkpoint's record and 1.1 µs for a grant's, on one thread. Ten times `zone-squeeze.toml` should make
about 450,000 records a second, so the checker was left on one thread.

## The first run at scale 1

Five servers, 40,000 real connections, 4.2 million jobs and 22 million records. No promise broke, and
the checker was never more than 0.4 s behind. But other work kept the machine's load near 100 on 32
cores. The fleet's loops fell up to 54 s behind, and 45,523 leases were lost on healthy machines. The
probes showed that, so none of that run's timings says anything about the servers.

Each fleet process had 10,000 machines on two loops, used 0.9 cores, and spent a tenth of its time in
GC pauses. A profile at the same size showed no hot spot: 40% of a loop's time is in the kernel, and
the largest single method, at 6%, was the timer heap.

| Change | Result |
|---|---|
| A timer wheel in place of the loop's own timers | Side by side at scale 0.25, one run each: 84 s of CPU against 90 s. The guess that it would shorten GC pauses was wrong: 5.8 s against 5.2 s. |
| Four loops in a fleet process, where there are 8 cores | Halves what each loop must do. Not yet measured at scale 1. |
| Peer proxies on platform threads | On virtual threads they took 240 s of CPU in 11 minutes of `zombies.toml` at scale 0.1. Not measured since. |

## The checker at ten times the load

The figures at the top left out sorting and scoring. A made-up history through the whole referee (10 million running
jobs, 460,000 records a second) took 7 to 9 s of its thread for every 10 s. Nearly all of that was cache misses: a
job is four dependent reads away. Histograms and sorting, the first suspects, were under 5% together.

| Option | Result |
|---|---|
| Send only a lease's last checkpoint | Not built. A lost host would hide all its saves. |
| Several threads, by job | Not built. Machines, orphans and the backlog span jobs. |
| Fetch 64 jobs a step at a time, so that their misses overlap, with huge pages | 4 to 5 s for every 10 s. While 330,000 jobs start each second it only just keeps up. |

With 1,000 parts, of which 150 were frozen, it used 0.3 cores and 400 MB.

## One core for 40 real workers

The first try took 130 s to start them and then used 80% of the core. The guess was the JVMs. A profile of the whole core
showed the disk's driver instead: ext4 writes a file out when it is renamed over another, which is how every job saves.
With the jobs' folders in memory, two processes for each save in place of three, and the servers' pace for a large fleet,
it is about 35%.

Simulated machines have no hot spot left: 6,000 take half a core, much of it in the kernel. With TLS, BoringSSL in place
of the JDK's took 3,000 machines' first 40 s from 48 s of CPU to 34 s, in one run each.

## The rig's limits in full

- At scale 1, `zone-squeeze.toml` costs the rig about 4 cores, in six processes. If it has to compete
  for them its machines fall behind, take the servers for silent and lose leases. Trust a missed gate
  only if `rig.keptUp` is true. Four cores are too few for `corvane.toml`, whose two fleet processes also grew to 23 GB each where memory was free.
- The checker has one thread. With 10 million jobs running and 460,000 records a second it is about half
  busy, and holds 3 GB. Give it 8 cores and 32 GiB.
- Simulated machines use BoringSSL for TLS, where real workers use the JDK's.
- A vanished simulated machine sends nothing, but its socket still answers HTTP/2 pings.
- An old disk is copied from every server, since the target is not known yet. Each is frozen for the
  last part of its copy.
- With `from = "everyone"`, all clients' traffic passes through proxies, at two open files for each
  connection.
- If the rig itself is killed with KILL, the servers that it started keep running, and workers
  that it had frozen stay frozen.
- The checker keeps 21 to 43 bytes for a job that waits or has ended, and more for one that is running or has had several holders.
- The rig starts more processes of its own when open files or the load call for it. A host starts no more real workers at once than it has cores.
- `rig fill` checks every lease's command, reads from an even sample of 200,000 jobs, and repeats 2,000 old keys.
