# Capacity between 0.5.0 and 0.6.0

These are runs of unreleased code, as the manual gave them then. [Performance](../../docs/performance.md) has the figures of today. Bold figures missed their limit or aim.

## Capacity

    bench/capacity.py release-day:1.5

At scale 1.5, `release-day.toml` has 60,000 machines with 1.5 million slots. Each second brings 7,500 submissions, 15,000 reads and 50,000 checkpoints.
After five of its ten minutes, 9,000 machines vanish. Five seconds later a server dies, and it stays dead.

Three servers had 4 cores each of one 32-core VM, with TLS and one disk. The simulated machines ran on the other cores and shared connections, so there was no network delay.
We wrote to the VM's memory once before the first run, because a new VM is slow at its first use of each page.

**Two runs of three met every gate, so scale 1.5 is not yet a capacity by the rule above.** The second run missed one gate once, as a disk sync took 67 ms. It also ran with a profiler.
No run lost a job or answered wrongly, and the host was quiet throughout. This code has had no whole run at another scale.

| Three whole runs of f67e548f | Run 1 | Run 2 | Run 3 | Gate |
|---|---|---|---|---|
| Median submission; read | 10; 9 ms | 12; 10 ms | 11; 10 ms | |
| Submit p99, worst 10 s | 44 ms | **112 ms** | 93 ms | 100 ms |
| Read p99, worst 10 s | 40 ms | 54 ms | 99 ms | 100 ms |
| The longest call as the server dies | 0.45 s | 0.51 s | 0.46 s | 5 s |
| Checkpoint p99 | 4.5 s | 4.5 s | 4.5 s | 6 s |
| Share of slot time spent on useful work | 99.43% | 99.43% | 99.43% | 99.2% |
| A server's busy cores, with three; two alive | 2.1; 2.6 | 2.4; 2.7 | 2.1; 2.7 | |
| Jobs refused during [the cold start](#a-cold-start) | 6,974 | 20,895 | 13,734 | |

**A busy host breaks this.** In a whole run at the same scale, shortly before 7be821f0, the VM's host took up to 2.3 of the two surviving servers' 8 cores. Reads then waited 6 s, and eight gates were missed.
No job was lost or answered wrongly. On a VM, watch the *steal* time that `top` shows.

### Higher loads

These are single runs of the short scenarios, stopped at 160 of their 170 s, on a quiet host. They prove no capacity: short runs have hidden misses before.
`zone-squeeze` has the same fleet and faults as `release-day`, but its jobs come in batches, with a fifth of the reads.

| | `release-day-short` at 2 | `zone-squeeze-short` at 2.5 | Gate |
|---|---|---|---|
| Commit | ad220478, before its rebase | 3ee763f2 | |
| Machines | 80,000 | 100,000 | |
| Median submission | 13 ms | 10 ms | |
| Submit; read p99, worst 10 s | 91; 75 ms | 91; 42 ms | 100 ms |
| Checkpoint p99 | **6.05 s** | **6.02 s** | 6 s |
| Share of slot time spent on useful work | **97.17%** | **97.15%** | 97.2% |

The aims are scale 2 and scale 3. No whole run of `zone-squeeze.toml` has been made since [0.4.0](capacity-of-0.4.0.md), which met every gate at 1.75 in one run of three.

### A cold start

New servers are slow until Java has compiled their code. No gate counts this, but you will see it if the whole load meets servers that have just started.
In two runs of `release-day-short.toml` at scale 1, at 114d8e37, the first submissions waited **13 and 14 s**, and **2,966 and 572 jobs** were refused and had to be sent again.
The million slots were full after 17 and 18 s. The aims are 8 s and no refusal. On a slow VM whose host took 4.5 of the 32 cores, 01a446b9 refused **62 jobs**, and the wait was **18 s**.

## Against 0.5.0

This is the last comparison in turn with 0.5.0. It is of about 4c674949, so it lacks the later changes that the sections above include. The runs are of `release-day-short.toml` at scale 1, cut to 65 s: the warm-up ends at 40 s, the zone is lost at 52, and the server dies at 57.
Runs so short say nothing of capacity, and all six missed the gates on useful work and checkpoints. The VM's host took more from the runs of 0.5.0, up to 2.2 cores against 1.1.

| Three runs of each in turn, on three servers of 4 cores | 4c674949 | 0.5.0 | Aim |
|---|---|---|---|
| Median submission | **8; 8; 8 ms** | 14; 15; 12 ms | 6 |
| Submit p99, worst 10 s | 18; 23; 17 ms | 46; 31; 28 ms | |
| The longest call as a server dies silently | 0.47; 0.43; 0.41 s | 1.15; 1.15; 1.16 s | 0.5 |
| A server's cores before the fault | 1.7; 1.9; 1.7 | 2.3; 2.3; 2.1 | |
| Jobs that cold servers refuse | **3,334; 7,231; 2,419** | 37,973; 24,321; 13,985 | 0 |
| Submit p99 in the worst cold second | **17; 19; 16 s** | 29; 20; 18 s | 8 |

One later run at scale 1, of 01a446b9, was slower. It was on that slow VM, whose host went on taking 1.6 cores, and was stopped at 120 s. The median submission took **14 ms**, the worst p99 was 72 ms, and the longest call took 0.50 s.
It too missed the gates on useful work and checkpoints.

## Past capacity

    bench/overload.py .

This gives three servers of 2 cores more than they can carry: `release-day-short.toml` at scale 1. They refuse some calls and answer late, but in every run each job was accepted in the end, no job was lost or answered wrongly,
and no healthy machine lost a lease. [Overload](../../docs/overload.md) says who gives way first.

| | Scale 0.4, at 870c78ec | Scale 1, at 870c78ec | Scale 1, at about 4c674949, on a slower VM |
|---|---|---|---|
| Gates missed, in each run | 0; 0 | **4; 4; 3** | **9** |
| Jobs refused at least once, warm-up included | 0; 0 | **332; 546**; 0 | **53,768** |
| Median submission | 11; 11 ms | 37; 25; 29 ms | 75 ms |
| Checkpoint p99 | 5.2; 5.3 s | **7.7; 6.6**; 5.9 s | **15 s** |

The journal has [the runs of 870c78ec](past-capacity.md) in full, and those on [servers of one core](../who-gives-way.md). There checkpoints took up to 35 s,
and once a server had died, [submissions took half a minute](../bugs/workers-wait-to-get-in.md).

## Lifecycles a second

    bench/compare.py FOLDER

A [lifecycle](../../bench/README.md#lifecycles) is one job's submission, lease, checkpoints and result, each saved on two of three replicas. This runs as many as it can, on Squall and on a queue built in PostgreSQL 18.6,
with the schema that was fastest for each load. Three replicas shared 8 cores and one disk, without TLS. These are three rounds in turn, in thousands a second, at ad220478 before its rebase.

| Checkpoints for each job | Squall | PostgreSQL | Squall's lead, by the medians | Aim |
|---|---|---|---|---|
| 0 | 238; 230; 233 | 128; 125; 123 | **1.9 times** | 3 |
| 4 | 65; 64; 48 | 19; 19; 17 | **3.45 times** | 3.5 |

With 4 checkpoints, PostgreSQL has reached 28 thousand [on another VM](servers.md), where the lead was 2.3 times. So that lead depends on the host.
