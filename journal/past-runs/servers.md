# Past runs: servers

What the servers of 0.1.0 and 0.2.0 could carry, with each run's method, as it was written at the time. "Today" means 0.2.0.
[Performance](../../docs/performance.md) has the newest figures.

Every figure is from VMs with AMD EPYC cores that share their hosts, and whose speed varies by up to two times.
[Campaign speed](campaigns.md) times the commands, and [workers](campaigns.md#a-workers-cost) has a worker's cost.
The sections on a stampede, a thousand machines, the real window, changing servers and a whole window's records are of version 0.1.0.

## How many servers

In one run each, these met every [gate](../../docs/rig.md#gates) while a zone and a server were lost, with the default partitions. The machines have 25 slots, and each job saves
about 1 KiB every 30 s. Load follows slots and checkpoint bytes, so rehearse your own mix with [the rig](../../docs/rig.md). Jobs that come one to a call, with
large environments and many readers, [need more](#heavier-mixes).

| Machines | Running jobs | Submissions a second | Servers | Cores of each | Measured with |
|---|---|---|---|---|---|
| 40,000 | 1 million | 5,000 | 5 | 4 | 0.1.0 |
| 80,000 | 2 million | 10,000 | 9 | 4 | 0.1.0 |
| 400,000 | 10 million | 50,000 | 15 | 8 | 0.1.0 |

Give each 16 GiB of memory, and a local SSD with 16 GiB for the log beside its records. When one server is down, the others need an open file for every
machine. Only the first row was measured with a connection for each machine: the others had 8,000 for each server, which machines shared.

## A million leases, and a lost zone

`scenarios/zone-squeeze.toml` at scale 1 has 40,000 machines on a million slots, 5,000 submissions and 33,000 checkpoints a
second. After five minutes 6,000 machines vanish, and 5 s later a server dies for good. *Capacity* is the largest scale at which every gate is met in three runs of three.

Each server had a VM of its own, and TLS was on. The rig ran on other VMs, by the steps under [many hosts](../../docs/rig.md#many-hosts), and kept up.
These VMs' network is a tunnel, which takes over a core of each server for itself. With two servers left it limits any of them to about scale 2.7.

![Slots, goodput and latency over a run at scale 1; the dashed line is the server's death](../../docs/images/zone-loss.png)

The first row is three runs, with the worst of each single figure, and the second one run. Bold figures miss their gate. No promise broke, no submission was refused or took over 1.6 s, and no healthy machine lost a lease.

| Servers × cores | Scale | Goodput | Longest requeue | Submit p99, worst 10 s | Read p99, worst 10 s | Checkpoint p99 | First job, p99 | Cores of a server |
|---|---|---|---|---|---|---|---|---|
| *The gate* | | *99.2%* | *45 s* | *100 ms* | *100 ms* | *6 s* | *1 s* | |
| 3 × 8 | 2 | 99.30% | 34 s | 89, **286**, **349 ms** | 64, **305**, **396 ms** | 5.0 s | 0.85 s | 1.9 to 3.1 |
| 3 × 4 | 1 | 99.29% | 34 s | **641 ms** | **376 ms** | 5.0 s | 0.89 s | 1.3 to 1.8 |

A cold cluster had its whole fleet busy after 13 to 15 s on 3 × 8, and 27 s on 3 × 4. A server's largest memory was 7 GiB.

The aims are scale 2 on 3 × 4, scale 5 on 3 × 8 and scale 12 on 9 × 8. **The first two are missed, and the last has not been run.** No scale has met every gate in three runs of three.

### Against 0.1.0

The file was cut to 220 s, with the zone lost at 150 s. Each figure is one run, on the same VMs and with today's rig.

| Servers × cores | Version | Scale | Submit p99, worst 10 s | Cores of a server, all three up |
|---|---|---|---|---|
| 3 × 4 | 0.1.0 | 1 | 486 ms | 1.7 to 1.9 |
| 3 × 4 | 0.2.0 | 1 | 170 ms | 1.2 to 1.7 |
| 3 × 8 | 0.1.0 | 2 | 132 ms | 3.3 to 4.1 |
| 3 × 8 | 0.2.0 | 2.5 | 171 ms | 3.0 to 3.8 |

Version 0.1.0 lost its server 15 s after the zone when it was measured on larger clusters, once each. Five of 4 cores then met every gate at scale 1 with a p99 of 50 ms, and gave 103 ms on other VMs.
Nine of 4 cores met them at scale 2, with 90 ms. Fifteen of 8 cores met every gate at scale 10, with a p99 of 82 ms and a longest requeue of 44.7 s.

### Heavier mixes

Five servers had 4 cores each, with a connection for each machine. Each scenario ran once, at scale 1.

| Scenario | Result |
|---|---|
| `deep-backlog.toml`: 22 million jobs wait | Every gate but the p99s: **165 ms** for submissions and **128 ms** for reads. Each server used 1.0 to 1.6 cores |
| `release-day.toml`: single submissions of 40 variables, 10,000 reads a second and 500 followers | **It is past these servers' capacity.** After the server's death no read was answered until the load ended, and some submissions waited as long. The rig could not see orphans being requeued, and so **reported promise 5 as broken**. No healthy machine lost a lease, and every accepted job was there |

## Past capacity

Three servers of 4 cores ran the whole of `zone-squeeze.toml` at scale 2, once. All 80,000 machines connected at once, to cold servers, and were busy after 45 s.

Every promise held, no healthy machine lost a lease, and no other server died. The longest requeue took 45 s, and goodput was 97.9%. Checkpoints made way: their
p99 was 148 s. Of 8.4 million jobs 6,742 were refused at first, and the longest submission took 7 s. Of the reads, 88% were answered.

## Floods

Three servers had 2 cores each of an idle VM of 32, with TLS, and shared its disk with two such clusters. Each [scenario](../../docs/scenarios.md) ran three times, at `d5f5845`.
No promise broke, and no healthy machine lost a lease.

| Scenario | Others' submit p99, worst 10 s | The flood's calls a second: answered | Refused | Held back | Largest memory |
|---|---|---|---|---|---|
| `poll-storm.toml`: 60,000 reads a second | 78, 63, 59 ms | 25,700 to 27,900 | 6,400 to 7,000 | 25,200 to 27,800 | 2.0 GiB |
| The same, with 300,000 | 92, 65, 65 ms | 24,100 to 26,000 | 6,000 to 6,500 | About 269,000 | 2.2 GiB |
| `submit-flood.toml` | **110**, 61, 87 ms | 3,200 to 5,100 | 800 to 1,300 | About 35,000 | 1.8 GiB |
| `connection-flood.toml`, at 3,000 a second | 44, 50, 48 ms | About 1,570; another 500 failed | 0 | About 930 | 0.4 GiB |
| `page-flood.toml`, the flood that reads slowly | 98, 27, 74 ms | 40 to 51; 27 to 35 failed | 19 to 22 | 0 | 1.7 GiB |

- The floods of submissions and pages were run again at `334d1f87`, for 68 s, but for their memory. No other read was refused. The first run of each had a busy host.
- The bold figure misses the gate of 100 ms. On busier VMs of 8 cores, the poll storm gave 45, 75, **120** and **120 ms**.
- Without a storm these servers answer 10,000 reads a second and refuse none. Of 20,000 they answer 19,500.
- No bystander's submission was refused after the warm-up, which the gates leave out. During it, with cold servers in a poll storm, 519 jobs were, and 233 and 3,030 on a very busy host.
- A server that restarts under load with a quarter of a core listens after about 15 s, and answers or refuses nine calls in ten while it catches up. With TLS it
  reaches only a quarter. Either way it may need over two minutes to catch up. The other servers serve meanwhile.
- From 5 s after the floods of submissions, connections and pages, no second's p99 was over 38 ms.

## A stampede

In `stampede.toml`, 5,000 machines join in one instant, twice. Five servers had a VM of 8 cores each, with TLS, and the machines ran on seven more. In one
run every gate was met, and each new machine's slots were all busy within 0.55 s at p99. The busiest server used 1.14 times the mean CPU.

## A thousand machines

`thousand-hosts.toml` ran once, at commit `4d599bc`, by [these steps](../../docs/rig.md#a-thousand-hosts). 993 VMs of one core and 4 GiB each ran about 40 real
workers, with TLS, against five servers of 8 cores. Those and the rig's two hosts made 1,000, the most that could be had.

At 383 s, 149 of the VMs were destroyed, and 10 s later a server lost its power. Twice 0.5% of the workers were frozen for two leases, and once as many were cut off.

| | 10 hosts | 100 hosts | **993 hosts** |
|---|---|---|---|
| Servers' cores | 1 | 2 | 8 |
| Workers, and running jobs, at the peak | 400; 10,000 | 4,000; 99,989 | 39,977; 999,080 |
| Attempts run as real processes | All 26,994 | All 261,384 | 2,626,084 of 2,626,089 |
| Promises broken, of jobs checked | 0 of 42,295 | 0 of 424,133 | 0 of 4,208,310 |
| Stale reports rejected | 89 | 490 | 5,129 |
| Leases lost on healthy machines | 0 | 0 | 0 |
| Goodput | 99.52% | 99.25% | 99.24% |
| Longest requeue | 32.6 s | 32.6 s | 38.5 s |
| Longest submission; none was refused | 0.7 s | 0.8 s | 1.4 s |
| Submit p99, worst 10 s | **349 ms** | 37 ms | 65 ms |
| A new worker's first job, p50 and p99 | 1.0 s, **3.0 s** | 1.1 s, **3.0 s** | 1.4 s, **4.5 s** |

So the big run met every gate but the first job's. That is timed from the start of a worker's process, which needs about 0.8 s of a core that it shares
with 39 others and 1,000 jobs. The smaller runs were rehearsals, on earlier commits. The first lost one host of its ten.

## The real window

    ./squall rig run scenarios/corvane.toml --until release --server-cpus 20-27 --driver-cpus 28-31

This ran once, at commit `71fcb14`, from an empty fleet until the 3 million release tests had ended. Three servers shared 8 cores, without TLS.

| | |
|---|---|
| The last release test's result | After **119.8 minutes**. An ideal scheduler needs about 117 |
| Goodput | 99.87%, against a gate of 99.8% |
| Promises | None broken, over 38,873,078 jobs. No healthy machine lost a lease |
| Each server's memory and disk | At most 6.8 and 7.4 GiB |
| Submit p99, worst 10 s | **1,208 ms.** It was over 100 ms in 111 of 706 windows, all but six of them after minute 99 |
| Requeue | 31.0 s at p99. The last orphan was seen queued after **61.4 s**, because the rig then [stopped polling at the run's end](../../journal/late-orphans.md) |

The two missed gates prove little either way: the rig fell up to 14 s behind on its four cores, and other work overloaded the machine in the last half hour.
In [a small copy of the whole 8 hours](campaigns.md#small-scenarios) memory and the log level off, and the disk grows only by its records.

## Changing servers under load

Four such servers carried the same load at scale 0.3, without the faults, in one run. A fifth was added, one was removed in 16 s, and two were
restarted with TERM, each serving again 10 s later. No call failed and no healthy machine lost a lease. While replicas moved, the p99 of every 2 s
stayed under 100 ms. In the 5 s after each stop it was up to 1.8 s, and it reached 149 ms as a server returned.

## Lifecycles a second

`squall rig bench` takes jobs through their whole life at saturation, by [the method](../../bench/README.md) that also serves for
PostgreSQL 18.6. Three replicas shared 8 cores and one disk of an idle VM of 32, without TLS. The systems took turns for three rounds,
each measured for 15 s. These are all the runs, in order, and every one was verified. The VM's host was busiest in the first round.

| Checkpoints | System | Lifecycles a second | Servers' CPU seconds for 1,000 | Squall's lead, by medians |
|---|---|---|---|---|
| 0 | **Squall** | 162,453; 198,814; 263,164 | 0.040; 0.035; 0.028 | |
| 0 | Squall's previous release | 146,696; 204,534; 221,003 | 0.046; 0.034; 0.033 | None |
| 0 | PostgreSQL, a job in one row | 84,477; 90,401; 85,985 | 0.084; 0.075; 0.073 | 2.3 times |
| 0 | The same, with fill factor 70 | 99,117; 119,205; 107,715 | 0.073; 0.057; 0.060 | 1.8 times |
| 0 | PostgreSQL, payload apart from state | 92,857; 126,962; 124,342 | 0.080; 0.056; 0.058 | **1.6 times** |
| 4 | **Squall** | 58,940; 60,404; 55,321 | 0.113; 0.077; 0.098 | |
| 4 | Squall's previous release | 43,542; 80,485; 64,083 | 0.147; 0.088; 0.091 | None |
| 4 | PostgreSQL, a job in one row | 23,773; 28,169; 22,938 | 0.280; 0.219; 0.260 | 2.5 times |
| 4 | The same, with fill factor 10 | 26,111; 27,226; 21,196 | 0.249; 0.223; 0.213 | **2.3 times** |

Against PostgreSQL's best schema for each load, Squall does **1.6 times the lifecycles at 0.59 of the CPU** for each, and with 4 checkpoints **2.3 times
at 0.44**. Single rounds gave 1.6 to 2.1, and 2.1 to 2.4. That **misses** the aims of 4 and 3.5 times.

- With 4 checkpoints, a payload kept apart was [slower in trials](../../journal/lifecycles.md#postgresqls-schema), and so was left out.
- In two of those rounds Squall left over 2 cores idle. Such VMs' disks [can slow down after a burst](../../journal/lifecycles.md#the-disk).
- NATS JetStream 2.15.1 was last run beside the previous release, on another VM: 31,496 to 40,511 a second, and 14,809 to 17,416 with 4 checkpoints.

## Memory for a running job

    bench/campaign/memory.sh 24000

This compares three servers' live memory after a full collection, with TLS and a connection for each machine. Connections are weighed between 3,000 and 15,000 idle
machines, and jobs between 0.5 and 1.5 million running, in batches of 20. It ran once.

| Bytes on a server | Heap | Direct buffers | Native TLS | In all |
|---|---|---|---|---|
| A running job | 228 | 4 | | 232 |
| A connection | 4,841 | 1,022 | 6,166 | 12,029 |
| A job and its share of a connection, with 25 slots to a machine | 293 | 18 | 82 | **392** |

That **misses** the aim of 350. The job's figure includes bounded caches that were still filling: between 75,000 and 375,000 jobs it was 312, and the sum 458. RocksDB's
caches take up to 448 MiB more, and did not grow over the larger step. The kernel's memory for sockets is not counted.

## A whole window's records

    ./squall rig fill --records 147000000 --ended 22000000 --measure 8s --server-cpus 15-18 --driver-cpus 19 --server-java-opts=-Xmx1500m

Three servers shared 4 cores of a busy VM, without TLS. Their logs were in memory (tmpfs), and their stores there or in the page cache.
The fill was one run, and each round another, with `--keep`. Jobs came 20 to a keyed call, over 100 skewed queues, with 86 bytes of text each.
125 million were left waiting.

| Records, millions | 29 | 59 | 103 | 147 |
|---|---|---|---|---|
| Bytes stored for each, on each replica, compressed text included | 44 | 44 | 44 | 45 |
| Largest server's resident memory, GiB | 2.1 | 2.2 | 2.2 | 2.2 |
| Submitted a second, sustained | 289,000 | 254,000 | 223,000 | 335,000 |

The last row follows the VM's other load more than the store's size, so it gives no ratio. The log took up to 2.7 GiB more.
Java lets its heap grow to its cap, which is 6 GiB by default.

| At saturation, in turn | A new cluster | 147 million records or more | Ratio |
|---|---|---|---|
| Jobs submitted a second | 425,207; 342,399; 437,890 | 321,618; 297,923; 283,243 | 75% |
| Jobs granted and ended a second | 366,291; 314,138; 414,407 | 231,939; 194,615; 269,861 | 64% |
| Single jobs of any age read a second | 64,635; 55,614; 70,434 | 52,457; 56,250; 56,894 | 87% |

The aim is 80% for each, so submissions and grants **miss** it. The rig had one core, which may have limited a new cluster's reads.

A server that was killed had caught up 3.0 to 3.3 s after its new start, in four tries. Counting all jobs by state takes 0.04 s.
In a separate run on 8 shared cores, with 154 million records stored in format 1, a server whose disk was emptied was rebuilt in 372 s at
`repair_mib_per_s = 50`, on an otherwise idle cluster.

## Backups

    ./squall rig fill --records 50000000 --rounds 0 --no-rebuild --keep DIR --port P
    squall cluster backup --out FILE

Three servers, each with a store of 2.1 GiB, shared a VM of 32 AMD EPYC cores whose load average was 50 to 130, without TLS. Each figure is one run, and rough.
With 147 million records, in stores in memory and with no jobs running, a backup of 3.3 GiB took 88 s and `up --restore` 146 s, at a load of 20 to 55. The counts were the same afterwards.

| 50 million records | |
|---|---|
| The file | 1.1 GiB, or 24 bytes for each |
| A backup | 30 s at a load of 50, with 500,000 jobs running; 81 s at a load of 70 to 130 |
| One during which a server was killed, after 10 s | 93 s in all |
| `up --restore`, until jobs can be submitted | 37 s for one server; 97 s for three, at a load of 120 |
| p99 of 200 single submissions a second, in alternate spells of 4 s | 14 ms while the backup was stopped, 57 ms while it ran, and 69 ms in the spell with its cut |

On the same VM, `status --from` took 31 s for a generated export of 3 million jobs in 3.2 GB, and `results --from` 46 s to write it as JUnit.

## Trade-offs

Two trade-offs were measured with both sides built: [where checkpoints live](../../journal/checkpoint-bytes.md) and [how pulls find work](../../journal/finding-work.md).
