# Capacity around f2ec0117

These are runs of f2ec0117 and of code shortly before it, as the manual gave them then, where "0.6.0" meant that code.
[Performance](../../docs/performance.md) has the figures of today. Bold figures missed their limit or aim.

## Targets of this release

Each target has a minimum, and a higher aim. The sections below have the runs.

| Target | Minimum | Aim | Measured | Minimum reached? |
|---|---|---|---|---|
| [Capacity](#capacity) for `release-day.toml` | Scale 1.5 | 2 | 1.5 | Yes, on a quiet host |
| [Capacity](#higher-loads) for `zone-squeeze.toml` | Scale 2.5 | 3 | One whole run at 2.5 failed, on a busy host | **No** |
| [CPU for a submission; a read](#a-calls-cost), under 0.5.0's | 30% | 50% | 32%; 30% | In one run of earlier code |
| [Median submission](#against-050) at scale 1 | 8 ms | 6 | 8 to 12 ms | **Only in one run of three,** the one on a quiet host |
| [The longest call as a server dies](#against-050) | 0.6 s | 0.5 | 0.43 to 0.50 s | Yes |
| [Jobs that cold servers refuse](#a-cold-start) | 5,000 | 0 | 1,042 to 19,661 | **Only in one run of three** |
| [The wait for cold servers](#a-cold-start) | 12 s | 8 | 13 to 23 s | **No** |
| [Lead over PostgreSQL](#lifecycles-a-second), with no checkpoints | 2 times | 3 | 1.5 to 2.1 | **Only in one round of three** |
| The same, with 4 checkpoints | 2.6 times | 3.5 | 2.9 to 3.5 | Yes |
| [Cores of nine servers for 400 machines](../quiet-links.md) | 2.5 | 1.5 | 3.3, in one run of earlier code | **No** |

## Capacity

    bench/capacity.py release-day:1.5

At scale 1.5, `release-day.toml` has 60,000 machines with 1.5 million slots. Each second brings 7,500 submissions, 15,000 reads and 50,000 checkpoints.
After five of its ten minutes, 9,000 machines vanish. Five seconds later a server dies, and it stays dead.

Three servers had 4 cores each of one 32-core VM, with TLS and one disk. The simulated machines ran on the other cores and shared connections, so there was no network delay.
We wrote to the VM's memory once before the first run, because a new VM is slow at its first use of each page.

**All three runs met every gate, so scale 1.5 is a capacity on a quiet host.** No run lost a job or a healthy lease, or answered wrongly.
[Earlier code](capacity-before-0.6.0.md#capacity) met them in two runs of three, and missed when a disk sync took 67 ms. Nothing has changed that would prevent that: here no sync took over 18 ms.

| Three whole runs of 59c2d3e7 | Run 1 | Run 2 | Run 3 | Gate |
|---|---|---|---|---|
| Median submission; read | 9; 9 ms | 9; 8 ms | 8; 8 ms | |
| Submit p99, worst 10 s | 47 ms | 41 ms | 38 ms | 100 ms |
| Read p99, worst 10 s | 41 ms | 38 ms | 35 ms | 100 ms |
| The longest call as the server dies | 0.49 s | 0.45 s | 0.41 s | 5 s |
| The longest wait of a lost machine's job to be queued again | 35 s | 35 s | 33 s | 45 s |
| Checkpoint p99 | 4.5 s | 4.5 s | 4.5 s | 6 s |
| Share of slot time spent on useful work | 99.42% | 99.43% | 99.43% | 99.2% |
| A server's busy cores, with three; two alive | 2.2; 2.5 | 2.1; 2.5 | 2.1; 2.3 | |
| Jobs refused during [the cold start](#a-cold-start) | 81,203 | 147 | 1,987 | |
| Submit p99 in the worst cold second | 22 s | 14 s | 16 s | |
| Cores that the host took, of 32 | 0.02 | 0.00 | 0.00 | |

**A busy host breaks this.** In a whole run at the same scale, shortly before 7be821f0, the VM's host took up to 2.3 of the two surviving servers' 8 cores. Reads then waited 6 s, and eight gates were missed.
No job was lost or answered wrongly. On a VM, watch the *steal* time that `top` shows.

### Higher loads

The aims are scale 2 of `release-day.toml` and scale 3 of `zone-squeeze.toml`, whose jobs come in batches. This release has had no whole run at those loads.
[Single short runs](capacity-before-0.6.0.md#higher-loads) at 2 and 2.5 met the gates on calls, and just missed those on checkpoints and useful work. A short run proves no capacity.

**One whole run of `zone-squeeze.toml` at 2.5, of 1666decb, collapsed.** Submissions took up to 41 s, 252,292 jobs were refused, and healthy machines lost 11,430 leases. No job was lost or answered wrongly.
That came after eight minutes, as the VM's host began to take up to 8.5 of its 32 cores, and the rig too fell behind. We have not shown that the host was the only cause.

## Against 0.5.0

    bench/capacity.py release-day-short:1 --checkout FOLDER

These are three runs of each release in turn, on three servers of 4 cores. The VM's host was busy in four of the six, so read each figure beside the last row. No run lost a job or a healthy lease.

| `release-day-short.toml` at scale 1 | 0.6.0, at 977a9750 | 0.5.0, at 3c10139d | Aim |
|---|---|---|---|
| Median submission | **10; 8; 12 ms** | 28; 17; 13 ms | 6 |
| Submit p99, worst 10 s | 65; 40; **209 ms** | 138; 111; 49 ms | 100 |
| Read p99, worst 10 s | 53; 38; **213 ms** | 105; 81; 38 ms | 100 |
| The longest call as a server dies silently | 0.47; 0.43; 0.50 s | 1.30; 1.34; 1.14 s | 0.5 |
| A server's busy cores before it dies | 2.1; 1.7; 2.0 | 2.6; 2.6; 2.6 | |
| Jobs that cold servers refuse | **19,661; 1,042; 5,586** | 6,432; 21,335; 7,405 | 0 |
| Submit p99 in the worst cold second | **23; 13; 14 s** | 21; 21; 15 s | 8 |
| Cores that the host took, of 32 | 2.1; 0.1; 1.9 | 2.1; 1.3; 0.0 | |

### A cold start

New servers are slow until Java has compiled their code. No gate counts this, but you will see it if the whole load meets servers that have just started.
The rows on cold servers above show it. A refused job is sent again, and all were accepted in the end. The million slots were full after 28, 16 and 17 s.

## Against the first version

The first version, 34ff628, has no `release-day.toml`. So both ran `zone-squeeze-short.toml` at scale 1, cut to 80 s: the warm-up ends at 40 s, the zone is lost at 55, and a server dies at 60.
They took turns on three servers of 4 cores, each with its own rig. The first version's rig fell behind in its first two runs, which may add to its waits there.

| | 0.6.0, at 977a9750 | The first version |
|---|---|---|
| A server's busy cores, with three alive | 0.97; 0.99; 0.92 | 2.69; 2.71; 2.70 |
| With two | 1.33; 1.35; 1.32 | 3.05; 3.05; 3.10 |
| Median submission | 7; 7; 7 ms | 10; 8; 9 ms |
| Submit p99, worst 10 s | 24; 23; 25 ms | 100; 61; 65 ms |
| The longest call | 0.37; 0.38; 0.38 s | 1.28; 1.23; 1.20 s |
| A new machine's first job, median | 33; 31; 34 ms | 14; 11; 12 ms |
| Its p99 | 0.35; 0.36; 0.35 s | **4.1; 4.2; 4.1 s** |
| Share of slot time spent on useful work | **94.9%** in each | **95.3%** in each |

The faults fill most of so short a run, so both miss the gate on useful work. Checkpoint p99 was **8.1 s** for 0.6.0, and the first version does not report it.

## Past capacity

    bench/overload.py . FOLDER

This gives three servers of 2 cores more than they can carry: `release-day-short.toml` at scale 1. They refuse some calls and answer late, but no job was lost or answered wrongly,
and no healthy machine lost a lease. [Overload](../../docs/overload.md) says who gives way first. Each column is one run. The host took 0.4 cores during that of f2ec0117, and none during that of 0.5.0.

| | Scale 0.4, at f2ec0117 | Scale 0.4, 0.5.0 | Scale 1, at f2ec0117 | Scale 1, 0.5.0 |
|---|---|---|---|---|
| Gates missed | 0 | 0 | **6** | **5** |
| Jobs refused at least once, warm-up included | 1,019 | 8,206 | **96,032** | **23,271** |
| Reads answered | 638,858 | 636,811 | 1,150,277 | 1,351,291 |
| Median submission | 8 ms | 13 ms | 29 ms | 78 ms |
| Checkpoint p99 | 5.5 s | 5.3 s | **8.7 s** | **9.5 s** |
| The longest wait of a lost machine's job to be queued again | 35 s | 33 s | 39 s | 38 s |

At f743c14d, servers of one core each were given scale 0.6, in two runs side by side. No healthy lease was lost, and lost machines' jobs were queued again within 42 and 38 s.
But submissions took up to **62 and 59 s**, checkpoint p99 was **39 and 31 s**, and 6,085 and 16 of 1.2 million jobs had not been accepted by the end.
In [a run whose rig was starved too](../starved-survivors.md), a job waited **81 s** and **158 healthy leases** were lost.

One more run at scale 1, of 1666decb on a quiet host, met every gate that applies, and lost no healthy lease. It refused 18,155 jobs at least once, warm-up included.

## A call's cost

    bench/capacity.py calls

This is the CPU that [one call](../../bench/README.md#capacity-and-costs) costs three servers together, with TLS, in µs. It is one run of 01a446b9 on a slow VM, side by side with 0.5.0, whose figures are in brackets. [The journal](../one-pipeline.md) has runs on other hosts.

| | From Java | By gRPC | As JSON | Aim from Java |
|---|---|---|---|---|
| A single submission | **390** (573) | 517 (519) | 548 (576) | Half of 0.5.0's |
| A read | **127** (182) | 183 (194) | 191 (208) | Half of 0.5.0's |
| A followed result | **41** (55) | | | 40 |

At e36bfdfb, by one run of `bench/capacity.py cores`, a server makes **135 MB/s** of garbage under `zone-squeeze-short`, and needs **0.81 cores** for each further 40,000 machines. The aims are 100 and 0.5.

## Lifecycles a second

    bench/compare.py FOLDER

A [lifecycle](../../bench/README.md#lifecycles) is one job's submission, lease, checkpoints and result, each saved on two of three replicas. This runs as many as it can, on Squall and on a queue built in PostgreSQL 18.6,
with the schema that was fastest for each load. Three replicas shared 8 cores and one disk, without TLS. These are three rounds in turn, in thousands a second. The VM's speed changed much between rounds.

| Checkpoints for each job | 0.6.0, at 977a9750 | The first version | PostgreSQL | Lead over PostgreSQL in each round | Aim |
|---|---|---|---|---|---|
| 0 | 120; 196; 195 | 128; 155; 201 | 80; 109; 91 | **1.5; 1.8; 2.1 times** | 3 |
| 4 | 40; 64; 44 | 37; 63; 38 | 14; 20; 12 | **2.9; 3.2; 3.5 times** | 3.5 |

This rate is about that of the first version. With 4 checkpoints, PostgreSQL has reached 28 thousand [on another VM](servers.md), where the lead was 2.3 times. So that lead depends on the host.

## Three whole runs at x1.5

`release-day.toml` on three servers of 4 cores met every gate in each.

| Three whole runs of 59c2d3e7 | Run 1 | Run 2 | Run 3 | Gate |
|---|---|---|---|---|
| Median submission; read | 9; 9 ms | 9; 8 ms | 8; 8 ms | |
| Submit p99, worst 10 s | 47 ms | 41 ms | 38 ms | 100 ms |
| Read p99, worst 10 s | 41 ms | 38 ms | 35 ms | 100 ms |
| The longest call as the server dies | 0.49 s | 0.45 s | 0.41 s | 5 s |
| The longest wait of a lost machine's job to be queued again | 35 s | 35 s | 33 s | 45 s |
| Checkpoint p99 | 4.5 s | 4.5 s | 4.5 s | 6 s |
| Share of slot time spent on useful work | 99.42% | 99.43% | 99.43% | 99.2% |
| A server's busy cores, with three; two alive | 2.2; 2.5 | 2.1; 2.5 | 2.1; 2.3 | |
| Cores that the host took, of 32 | 0.02 | 0.00 | 0.00 | |
