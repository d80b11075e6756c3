# An object's name says who wrote it, and the collector asks that owner

## The problem

In a trial with a Verilator regression and LAMMPS, files took 27 lines of glue, uploads that were lost still passed the gate, and three jobs left 902 MiB of dead
checkpoints. An expiry rule cannot tell which object is needed. The store must hold up to 147 million results' files, lose none that is named, and drop the rest in ten minutes.

## Names

| Option | Against it |
|---|---|
| By content, so that equal files are stored once | "It is there already" races with its collection, so every use needs a count or a lock. The hash is needed before the first byte goes. One token could spoil another's object |
| By time of upload, so that each stretch is examined once | A delete must then search all stretches |
| By writer: `outputs/BATCH/…/INDEX-EPOCH-label`, `checkpoints/…/INDEX-EPOCH-SEQUENCE`, `inputs/UPLOAD/label` | Taken. The same input is uploaded again for each submission, though a machine still caches it by digest |

With such names, "not needed" is final: a stale epoch can report nothing, and a lapsed upload can be submitted no more. So collection needs no lock and no single collector, and a
delete may come late. A result keeps all objects of its attempt, so the collector never reads a list of files.

At first a batch had one folder. On a shared folder, each look for one job's litter then read the names of the whole sweep, so there is a folder for each 1,000 indexes.

## Finding garbage

Listing everything is simplest, but 147 million objects in ten minutes are 245,000 a second, for ever. Counting references would put work on every result.
So a partition notes a prefix only when an attempt gives no result or a batch is deleted. Checkpoints are listed whole, since there are about as many as running jobs.
A sweep of everything, at 500 objects a second, is only the backstop and the count. `CollectorTest` holds that beside 200,000 objects, two pieces of garbage go with under ten listed.

The first rule also noted litter for a result that named nothing. That is every pass with `--output-on-failure`, and would have been a request to the store for each.

## Outputs that outlive their job

A test needs its build's outputs after the build is deleted, and they are in different partitions. Refusing the delete needs a hold across partitions, and makes
`delete --queue` fail on a finished pipeline. Copying the list at submission fails while the build still runs. So a result's files have a table of their own, which a delete leaves.
Two minutes later the collector asks every partition whether an input comes from that batch. Asking all, and not only homes, is what keeps inputs when one partition has gone back.

This and the lapse of uploads rest on time: a submission must reach the log within two minutes of its check. Its wait is bounded by seconds. Ages are read from log positions
against a steady clock. If that ever failed, the job would fail and name its input.

## Servers that have gone back in time

"Not needed is final" holds only within one history. Three real servers were booted on old disks, with no caller. They knew nothing of a later job, and 20 s on they deleted its output.
When the true disks returned the job had passed, and its file was gone for good.

| Option | Why not |
|---|---|
| Keep what belongs to a batch that was never given out | It misses jobs that were submitted before the copy and ran after it, and uploads |
| A new folder or a pin with each branch | Every reboot of most servers would keep all older garbage |
| The store holds a [signed position](gone-back.md), which the collector shows as a caller would | Taken |

It costs a read and a write every 20 s, and also finds out such servers where no caller does. It is replaced only after every group has answered, or old disks would leave a position that stops the true ones.

That alone left a hole: disks newer than the position were not found out, and deleted what the last 20 s had stored.

| Option | Why not |
|---|---|
| Delete nothing that is younger than the stored position | The old disks soon write a later one. And a file may be uploaded before the position, and named after it |
| Keep for good what was written around each branch | An upload may precede its report by any time, so there is no bound to "around" |
| A report or submission that names an object is acknowledged only after a position that covers it is in the store | Taken |

Each server writes under a name of its own, ten times a second when busy, and the collector shows them all. Such an answer waits for the store, so while that is down it is "try again".
An unmounted folder at first gave "not found" instead, which workers took for a lost lease: one that came and went stopped six jobs of six.
So did reads of lists of cases: `export` took them for lost, and replaced a whole export with one that lacked them, which `delete --from` accepted.
A read that finds no list now looks for the marker too.

## What a branch holds

A reader sees a result one write earlier than its worker does. If that write never came, [old disks deleted files that a user had seen](bugs/result-read-before-its-note.md).

| Option | Why not |
|---|---|
| Reads wait for the position too | No such result could be read while the store is down, and every kind of read, dependant and webhook would need the rule |
| Write a position before the report is proposed | A copy that is made between the two still lacks the result |
| Write the objects' names before the report is proposed, and keep what is so claimed | A server that dies leaves claims which nobody can settle. [Added later](bugs/result-read-before-its-note.md), with a week's bound, for rollbacks with memory |
| Keep what was written before each start of a process, or each election | So would every restart, and a snapshot that is resumed has neither |
| Keep what was written before the partition's latest [branch](ids-and-epochs.md), for a week | Taken |

Old disks always begin a branch, and so does a reboot of most servers, which looks the same from within. The collector then writes a marker, so only the store's clock says what came before.
We had twice rejected this, as keeping all older garbage for good. But a collector that keeps up has only minutes of garbage: the attempts that the reboot cut short, and each running job's last checkpoint or two.
The bulk would be the outputs and inputs of jobs that are deleted later, so the litter of a delete is marked, and passes the hold. If a backup pins those just then, they wait for the week's end.
Another branch starts the week again.

We had hoped that this would make the wait for a position needless. It does not: machines that are rolled back with their memory begin no branch, and a stray copy may run beside the real servers.

## Backups

"Keep all that is older than the newest pin" was the first design. With a backup each night it never frees anything, since every later pin holds the garbage of the earlier ones.
So partition 0 notes the newest pin at the time that an object was first found unneeded, and only pins up to that one hold it. What is older than a pin is told by a marker in the
store, so no two clocks are compared.

On a real cluster, a backup that was taken while the store was down got its marker two minutes late, and pinned 200 MiB of later checkpoints. Its server now writes it as soon as it can.

## While the store is down

Jobs that wait for the store in their slots would crowd out those that need none, so they are not granted. Servers probe only while such jobs wait. At first an idle server took the
store to be up, which would let a whole sweep into the slots before the first probe ended. Now the first jobs wait for one probe. Asking for a fresh probe before every grant was
rejected: each slot that came free would go to a job without files meanwhile, whatever the priorities. The price is that jobs may still start for about a second after the store dies.

## The library

AWS's SDK, with the JDK's HTTP client, adds about 13 MB to the servers' jars and none to a worker's. It is loaded when an S3 store is first used. On a crowded machine:

| One address | CPU | Garbage |
|---|---|---|
| `S3Presigner` | 41 to 44 µs | 46 KB |
| Its `AwsV4HttpSigner` alone (taken) | 21 µs | 20 KB |

We had guessed five times, not two. A signature is two hashes, so most of what is left is the library's objects.

## Checks

One simulated run in eight ends with `FilesTrial`. Three planted bugs were each caught within 16 seeds. It has found no fault in the collector. Only SeaweedFS has been tried, not Amazon's service or MinIO.

## The cost of an output

The aim is that an output in every result of `zone-squeeze.toml` costs the servers at most a tenth more CPU. It is missed. One run each way of its first 130 s, at x1 on a busy host, gave 0.96 core a server against 0.75, or 29% more. A harsher one came first:
4,000 machines, 5,000 jobs of 5 to 20 s a second, and S3 addresses. Three servers on six cores used 1.67 cores without outputs, and 2.63 with them and with a profiler on one server.
That is about 190 µs a result, or 57% more. Each result adds a call, a share of a read, a signature and a row on each replica.

Three more pairs ran the first 99 s of `zone-squeeze-short.toml` at x0.2, side by side on the same ten cores, with `outputs = true` in every source of one. After the warm-up, outputs cost 15, 20 and 21% more.
We had suspected the wait for a position. In the profiles its writes are 0.9, 1.7 and 2.3% of the servers' CPU, and they do not grow with the load, so it stays.
Addresses, checks of names and checks of leases were each under 1%, and we found no one place that holds the rest. A job that comes alone also gets a batch to itself.

The first thing to try is to ask for the address on the worker's stream.
