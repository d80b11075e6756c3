# An image and a chart for Kubernetes

## The problem

A trial user's company could not start: there was no image or chart, where Armada and Kueue begin with one. Squall also
assumes things that pods break. A cluster is made once, offline, and each founder's data may exist in only one place. A
server tells a copy of its disk by the machine that it runs on. And the autoscaler removes machines by name.

No code of the servers or the worker changed. Options that have no figures below were weighed and not built.

## The image

| Option | Verdict |
|---|---|
| A Dockerfile, or Jib | They need a daemon or a registry's base image, and Jib would not keep the jars' times, which the start-up caches hold |
| `debootstrap` | It needs root and a mirror |
| The building machine's own programs, and the libraries that `ldd` names | Chosen. The archive has 158 MB, of which the release is 135. No scanner will find a list of packages in it |

## Making the cluster once

| Option | Verdict |
|---|---|
| Helm's templates make the keys, and `lookup` keeps them | `helm template` and Argo CD cannot look, and would make new keys at each run. A founder's data is no text either |
| A secret holds each founder's data, and a pod copies it to any empty volume | Unsafe. Two lost volumes would look like disks that had never run, where the restart rule waits for most disks that are blank. Three would be a new, empty cluster that takes the old tokens |
| A job for each server fills its volume | The job, and not the server's spread, would then choose the volume's zone |
| A job makes the secrets, and each pod deletes its founder's secret before its server first starts | Chosen. The pod needs the API as it starts, with rights to those secrets alone |

## A pod that moves

We expected to change the restart rule, and did not have to. A new pod has a new `/dev/shm`, so it counts as a reboot, and
takes part once the others have answered. `/healthz` says 200 only then. So a readiness probe and a disruption budget of one
are all that keeps the next server in place. We did not mount the node's `/run` to make a new pod count as a mere restart:
that needs a privileged namespace, and helps only a pod that stays on its node.

What a pod did break is the test for a copied cluster. A pod has the same host name everywhere and no network card, so the
machine says nothing, and a snapshot on storage that Linux cannot name would pass for the original. It might then
delete the original's files.

| What stands for the machine | Verdict |
|---|---|
| The pod's ID, or its node | Safe, but a cluster whose pods are all replaced at once would wait for `store adopt` |
| The ID of the volume's claim, as `/etc/machine-id` | Chosen. With all three pods moved at once, `squall store` said nothing. With the very same files under new claims, it said that the cluster was a copy |

Java keeps an address for 30 s, on top of DNS's own delay. The image sets that to 1 s. With names that lagged by 20 s, two
rolling upgrades took 100 and 102 s without that, and 70 s each with it. No submission failed either way.

## Workers

| Option | Verdict |
|---|---|
| Pods that the script makes one by one | It removes exactly the named ones, but a group of fixed size would need a second mechanism, and no upgrade would reach them |
| A StatefulSet | It can remove only its last pods |
| A Deployment, with `pod-deletion-cost` | Chosen. It is only a hint, and a wrong choice costs a hand-back. A worker that has left would be restarted at once, so `run-worker.sh` outlives it |

A `preStop` hook could turn an eviction into a drain, which is no strike. We kept TERM: a job that fills its pod's disk causes its own
eviction, and would then never end.

## On real kubelets

Kubernetes 1.34.3, containerd 1.6.20 and CoreDNS, as six nodes in three zones on one crowded machine. Each job ran for 15 s,
saved only when warned, and checked its sum at the end. Every tenth then failed on purpose. Meanwhile each node was drained in
turn, a server and two workers were deleted by force, an upgrade replaced every pod, and all servers were deleted at once.

| Jobs | Wrong results | Attempts handed back | Lost | Slowest drain | Upgrade |
|---|---|---|---|---|---|
| 600 | 0 | 57, of which 5 were strikes | 8 | 34 s | 96 s |
| 400 | 0 | 64, of which 1 was a strike | 2 | 35 s | 91 s |

A drain that met the budget waited about 30 s, which is how long CoreDNS kept a pod's old address. In the second run one caller
submitted throughout, and 3 of its 102 commands gave up. We take two to have met the deletion of all servers. The slowest took 22 s, while a build
starved the pods, and we did not find out whether that was its only cause. The four upgrades above were to look for another, and showed none.
That caller's jobs were checked only in those four.

The autoscaler grew a group from 0 to 8 pods, removed the 7 idle ones, and left the busy one until its jobs had ended. A
server whose node was killed and deleted was ready elsewhere after 74 s. A backup was restored into a second namespace. With
`confine`, a job ran in an image of its own.
