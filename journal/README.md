# Design decisions

Each file here records one decision: the problem, the options that were tried with their numbers, what failed, and why one was chosen.
A file describes the code of its own time, and its figures are of the commits that it names. For today's product, read
[the manual](../README.md#the-manual). A decision that a later one has replaced is marked below.

## Start here

- [Where the time goes](where-the-time-goes.md)
- [Capacity](capacity.md). **Superseded** as a figure by [Performance](../docs/performance.md)
- [130,000 machines on nine servers](nine-servers.md)
- [Which known issues are limits, and which are bugs](limits-or-bugs.md)
- [The baseline](baseline.md)

## Replication and servers that fail

- [MicroRaft, and how much of it](consensus-library.md)
- [One log for all groups](shared-log.md)
- [A shorter log](a-shorter-log.md)
- [A replica cannot trust its disk](restart-rule.md)
- [A majority of the configured replicas, needed and enough](configured-majority.md). **Partly superseded:** [incarnations](incarnations.md) replaced its tickets
- [A process restart is a pause](incarnations.md)
- [Servers that have gone back in time](gone-back.md)
- [IDs and epochs skip ahead when a history may have been lost](ids-and-epochs.md)
- [Replicas compare a hash on their ticks](state-checks.md)
- [No input halts the cluster](no-input-halts.md)
- [Healing with no operator](healing.md)
- [An election after 0.3 s](quick-elections.md)
- [Telling a dead peer from a dead connection](peer-links.md)
- [A slow server](slow-links.md)
- [A server that stutters](stuttering-server.md)
- [What a large fleet's starved servers showed](starved-survivors.md)
- [Pacing a rebuild](paced-rebuilds.md)
- [Servers in three regions](regions.md)
- [A server that is starved of CPU](starved-server.md). **Partly superseded** by [credit](credit.md) and [the lease clock](lease-clock.md)
- [The cluster's time](cluster-time.md)
- [A backup is one instant of all partitions](backups.md)
- [Outliving the servers](finding-servers.md)
- [Getting past a silent server](client-failover.md)

## Leases and checkpoints

- [A lease clock that keeps time on slow servers](lease-clock.md)
- [Being slow cancels nothing, and all doubts about a lease share one budget](being-slow-cancels-nothing.md)
- [Dating a renewal](dated-renewals.md). **Partly superseded** by the entry above
- [Why the longest requeue was over a minute](late-orphans.md)
- [Rare waits that the long simulation found](rare-waits.md)
- [Leasing short jobs ahead](leasing-ahead.md)
- [One scheme of credit for checkpoints](credit.md)
- [One queue's checkpoints against everybody else](heavy-checkpoints.md). **Superseded** by [credit](credit.md)
- [Checkpoints stay in the log](checkpoint-bytes.md)

## Storing jobs

- [Jobs are stored as batches, and written behind](batches-and-write-behind.md)
- [Single jobs in open batches](single-jobs.md)
- [A sweep is split by its rows' settings when it is submitted](settings-by-row.md)
- [Saving without stopping](saves-and-snapshots.md)
- [Saves that write only what changed](saves-of-changes.md)
- [Cheaper applying](cheaper-applying.md)
- [Leases in pages, and saves with little to do](leases-in-pages.md). **Partly superseded** by [saves of changes](saves-of-changes.md)
- [Keeping the store's writes small and smooth](store-and-disk.md)
- [Compactions in the idle class](idle-compactions.md)
- [Young jobs as bytes, and what a replica leaves the collector](young-jobs-as-bytes.md). **Partly superseded:** [only leaders](describing-jobs.md) now cache jobs
- [What it costs to describe a job](describing-jobs.md)
- [Compressing outputs at the worker](compressed-outputs.md)
- [A bound on a server's memory](memory-bound.md)

## The cost of a call

- [One pipeline for a call](one-pipeline.md)
- [Fewer exchanges with each machine](fewer-exchanges.md)
- [A large fleet's work takes turns](taking-turns.md)
- [Fewer wake-ups, and a longer beat under strain](fewer-wake-ups.md)
- [Beats that follow the load, and fewer checks](quiet-links.md)
- [A tick, against waking for each message](one-tick.md). **Superseded:** it lost, and [one pipeline](one-pipeline.md) has what came instead
- [gRPC and JSON on bare Netty](bare-netty.md)
- [One door for gRPC and JSON](one-door.md). **Partly superseded** by [bare Netty](bare-netty.md)
- [A lean path for workers, and what still limits capacity](lean-path.md)
- [Flat commands from the socket to the table](flat-path.md)
- [Flat formats for the hot path](flat-formats.md). **Partly superseded:** a plan, of which [flat commands](flat-path.md) and [saves of changes](saves-of-changes.md) say what was built
- [Reads as bytes, at the leader](reads-as-bytes.md)
- [A read costs what it gives](cost-of-reads.md)
- [A busy sweep's forecast is shared for a second](many-watchers.md)
- [The small costs of a call](small-costs-of-a-call.md)
- [One buffer for a turn's replies](one-buffer-a-turn.md)
- [What a lifecycle costs](lifecycles.md)
- [What the full load costs](full-load.md)
- [Stalls under the fleet's load](stalls-under-load.md)
- [What bounds a server](what-bounds-a-server.md)
- [Starting on a quarter of a core](cold-start.md)
- [A restart on crowded cores](restart-on-crowded-cores.md)
- [A heap that stays where it is](short-pauses.md)
- [What only showed at size](thousand-hosts.md)

## Overload

- [Shedding load before it costs anything](admission.md)
- [Who gives way past capacity](who-gives-way.md)
- [Reads past capacity are refused, not left unread](refusing-reads.md)
- [Near the backlog limit, one server counts](backlog-limit.md)
- [Bounding the memory of workers' streams](stream-memory.md)
- [Load that feeds itself](load-that-feeds-itself.md)
- [More load, less work](more-load-less-work.md)
- [No accepted input halts a server](any-input.md)

## Which job runs next

- [Pulls find work by hints, not by probing](finding-work.md)
- [A grant costs the same whatever else waits](dispatch-cost.md)
- [Teams](teams.md)
- [A scarce thing is shared by the use of that thing](scarce-things.md)
- [A queue's cap and a pool are kept by permits](caps-as-permits.md)
- [A reservation that leads to no start is reviewed](reservations.md)
- [An urgent job is leased first, and its worker picks the victims](preemption.md)
- [Long jobs start first, by fixed classes of length that are listed in the store](long-jobs-first.md)
- [Slices go to the job that has run least, and only near a sweep's end](slices.md)
- [Servers do not compare machines when they pack a campaign's tail](tail-across-servers.md)

## Ending a campaign in time

- [The forecast counts the jobs that are still running, and says how unsure it is](forecast.md)
- [The forecast measures slots, and does not count leases](forecast-capacity.md)
- [One judge of deadlines](outlook.md)
- [Run times, by one rule](run-times.md)
- [Finding slow machines, and moving their jobs](slow-machines.md)
- [Hung tests](hung-tests.md)
- [An update is a change and a set of jobs](updates.md)
- [One autoscaler divides the jobs among all groups, and plans to the deadline](renting.md)
- [The autoscaler grows on evidence, and removes only workers that have left](autoscaler.md). **Partly superseded** by [one autoscaler for all groups](renting.md)
- [Usage](usage.md)
- [Counting lost machines without a table of them](lost-machines.md)

## Acting on many jobs

- [Acting on a huge sweep](acting-on-a-huge-sweep.md)
- [A whole queue is cancelled or reprioritised by decree](whole-queues.md)
- [An action is held to the jobs that its preview counted](previews.md)
- [Dependencies, deletes and rows are decided in the log](deciding-in-the-log.md)
- [A dependency judges as a gate does](pipelines.md)
- [A download is spread over three servers, and an export is parsed in blocks](downloads.md)

## Right verdicts

- [The typed life of an attempt, and one count of strikes](attempt-life.md)
- [Saves by rule](saves-by-rule.md)
- [Keeping a machine's trouble out of verdicts](whose-fault.md)
- [Other machines judge a machine](other-machines-judge.md). **Partly superseded** by [the comparison with the fleet](compare-with-the-fleet.md)
- [A machine is compared with the fleet](compare-with-the-fleet.md)
- [Which wrong failures stand, and what would stop them](which-failures-stand.md)
- [Telling a bad machine from a bad job](bad-machines.md). **Superseded** by [other machines judge](other-machines-judge.md)
- [One list of owed failures for each job](owed-cases.md). **Partly superseded** by the next two
- [A failure stands by when it appeared](standing-by-appearance.md)
- [Late word binds as timely word would](late-word.md)
- [Test cases, and comparing two sweeps](test-cases.md). **Partly superseded** by [owed failures](owed-cases.md)
- [A rerun stands only for the same test, and doubt in a table stops it](gates.md)
- [One verdict, however it is asked for](one-verdict.md)
- [Jobs that start at most once](at-most-once.md)
- [Snakemake's attempts are fenced on the shared disk](snakemake-fence.md)
- [Wrong passes that begin at submission](wrong-passes-at-submission.md)
- [Files are checked by their bytes](check-bytes.md)
- [The user chooses which variables travel](chosen-variables.md)

## The worker

- [Where and how a job starts](job-folders.md)
- [Keeping a job from other people's keys](confinement.md)
- [Jobs in images](images.md)
- [Finding every process of a job, without root or cgroups](no-orphans.md)
- [Deleting a folder without deleting what is mounted in it](clean-up.md)
- [Using the whole reclaim warning](whole-warning.md)
- [Google's notice is used only where the machine is known to have one](googles-notice.md)
- [Fitting a worker into 64 MiB](worker-footprint.md)

## Files

- [An object's name says who wrote it, and the collector asks that owner](object-store.md)
- [Moving bytes](moving-bytes.md)
- [Every job's files are dated at its start](input-times.md)
- [Uploads that Amazon's S3 accepts](signed-uploads.md)
- [Jobs that read from an earlier store](earlier-stores.md)

## The command and other tools

- [Starting a command quickly, and streaming results](command-start-up.md)
- [Slurm scripts, Python calls and webhooks](other-tools.md)
- [Rights, and signing in](sign-in.md)
- [An image and a chart for Kubernetes](kubernetes.md)

## Testing and the code

- [What the simulation is, and what it found](simulation.md)
- [Faults that others have shipped](scripted-cases.md)
- [A checker that needs no order](history-checker.md)
- [An audit that knows only the documents](outside-audit.md)
- [Recorded checks of the promises](promise-check.md)
- [What the rig itself costs](rig-cost.md)
- [A quicker build and selftest](build-and-selftest.md)
- [Packages by subject](packages.md)

## Other records

- [`past-runs/`](past-runs) has the measurements of earlier releases.
- [`bugs/`](bugs) has the causes and fixes of earlier bugs, one to a file.
- [`restart-model/`](restart-model) is the model checker for the restart rule.
