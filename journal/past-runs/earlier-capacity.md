# Capacity of earlier versions

The manual's figures and advice up to 8f050573. [Newer runs](small-servers.md) replace them.

## How many servers

Start with **five servers of 4 cores for 40,000 machines.** Give each 16 GiB of memory, and a local SSD with 16 GiB for the log beside its records.
When one server is down, the others need an open file for every machine.

| Machines | Running jobs | Submissions a second | Servers | Cores of each |
|---|---|---|---|---|
| 40,000 | 1 million | 5,000 | 5 | 4 |
| 80,000 | 2 million | 10,000 | 9 | 4 |
| 400,000 | 10 million | 50,000 | 15 | 8 |

Each row met every [gate](../../docs/rig.md#gates) in one run of version 0.1.0, while a zone and a server were lost. The machines had 25 slots, and each job saved
about 1 KiB every 30 s. In the last two rows, machines shared 8,000 connections to each server.

Load follows slots and checkpoint bytes. Jobs that come one to a call, with large environments and many readers, [need more](#capacity). So rehearse your own mix.

## Capacity

At scale 1, `zone-squeeze.toml` has 40,000 machines with a million slots, and 5,000 submissions and 33,000 checkpoints a second.
After five minutes 6,000 machines vanish, and 5 s later a server dies.

![Slots, goodput and latency over a run at scale 1; the dashed line is the server's death](../../docs/images/zone-loss.png)

These runs are of 0.2.0, with TLS and a VM for each server. No healthy machine lost a lease.

| Scenario | Scale | Servers × cores | Submit p99, worst 10 s | Otherwise |
|---|---|---|---|---|
| `zone-squeeze` | 2 | 3 × 8 | 89, **286** and **349 ms**, in three runs | Goodput 99.3%; all requeued in 34 s. The first run met every gate |
| `zone-squeeze` | 1 | 3 × 4 | **641 ms** | Goodput 99.3%; all requeued in 34 s; read p99 **376 ms** |
| `deep-backlog`: 22 million jobs wait | 1 | 5 × 4 | **165 ms** | Read p99 **128 ms**; every other gate met |
| `release-day`: single submissions, 10,000 reads a second | 1 | 5 × 4 | **Past capacity** | After the server's death no read was answered, so the rig **reported promise 5 as broken**. No job was lost |

The aims for `zone-squeeze` are scale 2 on 3 × 4, scale 5 on 3 × 8 and scale 12 on 9 × 8. **The first two are missed, and the last has not been run.**
No scale has met every gate in three runs of three.

## Past capacity

    bench/overload.py .

This runs `release-day-short.toml` on three servers of 2 cores. Scale 0.2 was their capacity at 2ed85d7a, a commit since 0.3.0. In [three runs](../../journal/capacity.md#past-capacity)
of 83f0a5ff, on one idle machine, no promise broke and no healthy machine lost a lease.

| Each run | Scale 0.2 | Scale 0.5 | Scale 0.5 at 2ed85d7a |
|---|---|---|---|
| Single jobs accepted | 170,000 each | 425,000 each | 341,000; 310,000; 409,000 |
| Jobs refused at least once | **3,400; 3,000; 3,400** | **6,900; 7,800; 14,400** | **240,000; 281,000; 121,000** |
| Median submission | 26; 25; 24 ms | 39; 31; 29 ms | **4.1; 11.6; 1.0 s** |
| Longest requeue | 33; 35; 33 s | 33; 35; 35 s | 40; 42; 36 s |
| Reads answered | 326,000; 319,000; 322,000 | 733,000; 724,000; 731,000 | 48,000; 40,000; 207,000 |
| Reads that got neither an answer nor a refusal | **3,800; 12,800; 6,300** | **52,000; 61,000; 51,000** | **29,000; 53,000; 27,000** |

At scale 0.2 the median submission has risen: it was 13 to 20 ms at 2ed85d7a.

## Floods

These runs are of 0.2.0, and the rules for overload have changed since. Three servers had 2 cores each, with TLS. Each [scenario](../../docs/scenarios.md) ran three times. No promise broke, and no healthy machine lost a lease.

| Scenario | The flood's calls answered a second | Others' submit p99, worst 10 s |
|---|---|---|
| `poll-storm`, at 300,000 reads a second | 24,100 to 26,000 | 92, 65, 65 ms |
| `submit-flood` | 3,200 to 5,100 | **110**, 61, 87 ms |
| `connection-flood`, at 3,000 a second | About 1,570 | 44, 50, 48 ms |
| `page-flood` | 40 to 51 | 98, 27, 74 ms |

## Lifecycles a second

    bench/compare.py FOLDER

This takes jobs through [their whole life](../../bench/README.md#lifecycles) at saturation. Three replicas shared 8 cores and one disk, without TLS. These are medians of three rounds.

| Checkpoints for each job | Squall 0.2.0 | PostgreSQL 18.6, plain | With its best schema | Squall's lead over that | Aim |
|---|---|---|---|---|---|
| 0 | 199,000 | 86,000 | 124,000 | **1.6 times** | 4 |
| 4 | 58,900 | 23,800 | 26,100 | **2.3 times** | 3.5 |

In a [separate comparison](../../journal/past-runs/faults.md#version-030) with no checkpoints, 0.3.0 was 6% slower than 0.2.0.

## Last measured on 0.1.0

| Run | Result |
|---|---|
| [40,000 real workers on 993 VMs](../../journal/past-runs/servers.md#a-thousand-machines) | Five servers of 8 cores met every gate but a new worker's first job: **4.5 s** at p99 |
| [5,000 machines join at once](../../journal/past-runs/servers.md#a-stampede) | Their slots were busy within 0.55 s at p99 |
| [3 million tests, at full size](../../journal/past-runs/servers.md#the-real-window) | The last result came after 120 minutes, where the ideal is 117. An overloaded host **missed two gates** |
| [Changing servers under load](../../journal/past-runs/servers.md#changing-servers-under-load) | No call failed. The p99 reached 1.8 s just after a server stopped |
| [147 million records](../../journal/past-runs/servers.md#a-whole-windows-records) | Each took 45 bytes. Submissions ran at **75%** of a new cluster's rate, grants at **64%** and reads at 87%; the aim is 80% |
