# The autoscaler grows on evidence, and removes only workers that have left

## The problem

The first autoscaler divided the slots wanted by a machine's slots, and asked the cloud for that many. Against a stand-in cloud, 3 million jobs
with `--setup 'curll x'` or a mistyped `--require` took it from 3 machines to 40,000, and it kept them. Jobs that waited for memory got no machine.
It did nothing while any server was silent. It knew machines only through their workers, so those without one were never removed. And it removed 100
at a time, which is three hours for 40,000.

All figures below are from a simulated cloud and cluster (`pretend_cloud.py`), where a machine boots in about 60 s. No real cloud was used.
The servers' side was tried once at that size, with three fronts and 40,000 toy workers in one process: `GetGroup` listed them all in 0.9 MB, and `Retire` had
all of them leave within about a second of simulated time. It has not been tried over 40,000 real connections.

## What counts as demand

| Option | Against it |
|---|---|
| Leave jobs that fit no connected machine out of slots wanted | An empty group never starts, and another group's machines make a job fit |
| Leave out setups that workers report as failed | A worker forgets a failure after 30 to 60 s and tries again. While it does, it is busy, so a script that fails after minutes looks like work most of the time. And the evidence leaves with the idle machines |
| Describe the machine in the autoscaler's options | A second copy of the boot script's labels, with its own typos |
| Servers list waiting jobs by their needs; the autoscaler compares them with the machines that it has seen, and wants a setup to have *passed* | Taken |

That needed two more fields in a worker's status: the setups that passed, and the slots that wait for one. A setup that fails after 400 s then cost
1.9 machine-hours in two hours, and one that fails at once 0.6.

The price is the trials. An empty group rents a machine or two every ten minutes for as long as the mistake is queued, since nothing else can show that
it was mended.

## How large a step

Some reasons why a machine runs nothing cannot be foreseen, such as a broken image. So each new machine that starts a job allows some more.

| Each allows | From 0 to 40,000 | The image breaks in mid-growth: size then, and its peak |
|---|---|---|
| 1 | 18.2 minutes | 612, 1,224 |
| 3 (taken) | 10.8 minutes | 500, 2,000 |
| 7 | 8.4 minutes | 640, 5,120 |

Going from 3 to 7 saves under three minutes, and a bad step costs over twice as much. Only machines that began to work lately count. Had we counted all that work, a fleet of
10,000 whose image had since broken would order 30,000. The price is that a large, steady fleet also starts again from a step of 10.

A campaign that needs 40,000 machines in its first minute should size the group itself, with the script's `grow`.

## Removing a machine

Seeing a machine idle proves nothing a moment later, and a status can be five seconds old on a crowded server.

| Option | Against it |
|---|---|
| Remove what was idle twice | A job that is granted in between dies with the machine |
| A stored drain for each name | 40,000 changes of the cluster's settings, which hold 10,000 drains. They outlive an autoscaler that crashes, and catch a later machine of the same name |
| Drain the worker's stream only | A worker that moves to another server takes jobs again, while the cloud is still stopping it |
| Drain the stream, await the worker's word that it is empty, have it exit, and look once more | Taken |

One gap is left. If the order to exit is lost with the connection, and the worker reconnects only after that last look, it can get a job. Its
shutdown then hands the job back.

Retiring is a change, so a read-only token cannot ask for it, and a user's token can run any code on the workers. Hence the role `autoscaler`.

## A silent server

Waiting for it froze the first autoscaler. Ignoring it would be worse: a server that is only slow still has its workers, and a third of a busy fleet would
seem to have none. Growth and retirement rest on what is seen, so they go on. Only the clock for a missing worker stops: while a reachable server does not answer, or
while one is out of reach and some leased slots are on no visible machine, or the machine was last seen busy and anything runs.
At first 5% of the slots could be unseen, which [cost a busy machine](bugs/autoscaler-removed-a-cut-off-machine.md).

## Machine-hours

The budget counts what the cloud lists, not the cluster's `machineHours`: a machine whose worker never starts is billed too, and the budget must hold while
the cluster is down. It keeps three looks' worth in hand for giving the machines back, so at 40,000 machines it stopped at 2,640 of 3,000.

At first the count was kept across restarts only with `--hours-file`, so a service that restarted the autoscaler renewed its budget each time. Now a limit always has a file,
named by the group and the cluster's ID. The servers' addresses would not do, since replacing a server would start the count again.

## EC2's limit on removals

EC2 stops 1,000 machines at once and then 20 a second. The script lowered the size for all, was refused, and lowered it again at each repeat: on a stand-in, size 0 for 3,000 machines.
It now goes by steps of 200, waits when refused, and puts the size back if a step fails. A kill in mid-step can still leave the size 200 too low, which stops no machine.
Taking the size from the list would be safe to repeat, but stopped machines stay listed for a while, and AWS would replace them.

Removing n machines costs n²/40 machine-seconds: 11,100 hours for 40,000. The budget now sets that aside, and a look removes at most 30 s' worth. Simulated, from an empty group:

| Limit, in hours | Used | Most machines |
|---|---|---|
| 100 | 60 | 2,092 |
| 3,000 | 2,658 | 18,339 |
| 30,000 | 29,202 | 40,000 |

At first, workers were no longer told to hand back once the budget was short, so those that booted during the long removal took jobs. At 3,000 hours, 118,016 jobs were on machines as they
were removed. Telling them in every round left 1,664, which their machines must hand back as they shut down.

All idle workers were at first retired at once, though their machines had to wait for EC2. A sweep that came just then to 20,000 machines ran nothing for 16 minutes, and the group had to grow from 10 again.
Now only one round's worth is retired at a time, and 18,810 machines took that sweep at once. Removing 40,000 still takes 34 minutes.

## The token in user data

A job could ask the metadata service for the boot script. A rule of nftables now rejects the jobs' user there. It spares DNS, which Google Cloud serves at the same address,
and other users, since agents for SSH need the service. A routing rule would need no package, but by reading, Linux passes over it for a socket that is bound to a device.

## Figures

On simulated time, with the defaults. A machine boots in 45 to 75 s, and each call of the script takes 2 s; a real cloud's calls take longer.
The cases are those of `clients/python/tests/test_autoscale_simulated.py`, each with 3 million jobs.

| Case | Result |
|---|---|
| From no machine to 40,000, with a setup of 20 s | 11 minutes |
| 40,000 machines go idle | All removed after 54 to 68 s; at EC2's rate, 34 minutes |
| A mistyped `--require`, or a setup that fails at once; two hours, from 3 machines | Never more than 3; under 1 machine-hour |
| A setup that fails after 400 s; the same | Never more than 3; 1.9 machine-hours |
| A boot script that starts no worker; two hours | Never more than 10; 4.5 machine-hours |
| `--max-machine-hours 3000`, reaching 40,000 machines | Empty after 2,650 |
| `--max-machine-hours 30000`, the same at EC2's rate | Empty after 29,200 |

## Growing and shrinking, as first built

[Renting](renting.md) has since changed what counts as work, and lets an order fall.

### Growing

It counts the machines that waiting jobs would fill, by their slots, memory or resources, whichever takes the most.

| Waiting jobs | Count for |
|---|---|
| Held, braked, over a cap or a pool's size, or waiting for `--after` | Nothing |
| With needs that no machine of the group meets, such as a mistyped `--require` or `--use` | Nothing. An empty group rents one machine to learn what it offers, at most every 10 minutes. |
| With a `--setup` script that no machine of the group has passed | Two machines, to try it |
| With one that fails on more machines than it passes on | Nothing, until 10 minutes after the last failure |

It then grows by steps. At first, 10 machines may be on order, booting or idle. Each new machine that starts a job allows three more. If new machines
are removed without having run one, growth pauses for the boot time, and then for twice as long, up to twelve times. If the cloud refuses a step, the
next is half as large.

### Shrinking

A machine that was idle at three looks in a row is **retired**: the cluster stops granting it jobs, and tells its worker to exit once that has confirmed
that it holds none. Only then is the machine removed. One that got a job meanwhile carries on. While jobs wait that the group should be able to run,
it takes nine looks. A `read-only` token cannot retire workers, so a machine may then get a job as it is removed, and must hand it back as it shuts down.

With a server dead it carries on. It keeps machines that show no worker while they may have one: the cluster does not answer, a silent server may
hold workers, or busy workers of the group have other names than the cloud's. So while a server is out of reach and jobs run, a machine whose worker has died
may be kept, and paid for, until that server is back or removed. A worker with neither the group's label nor its machine's name
cannot be recognised at all, and its machine is removed.
