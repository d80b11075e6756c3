# Jobs in images

## The problem

Jobs that started a container themselves lost saves and result data, since those lie beside the job's folder. Under confinement, Podman failed five of eight sound jobs.

## Running one

| Option | Start | |
|---|---|---|
| Apptainer; Podman | 135; 275 ms | Their processes stand between the worker and the job, so the rules for signals and exits would need a second version |
| bubblewrap | 20 ms | The same, and its own failure looks like the job's exit code |
| **More steps in the [table of system calls](confinement.md)** | | Chosen. A job in an image is the same child of the same worker, so no rule knows of images |

The root is read-only. An overlay would let jobs write anywhere, but needs Linux 5.11 without root, and cannot lie on another overlay or on NFS.

The first plan bound the job's `TMPDIR` at `/tmp`, and made mount points after `pivot_root`, with the old root still attached. On paper, a link in the image, or one that the job left
for its finally script, could then have had root make and open folders on the machine. So `ImageRoot` follows links itself, inside the image, and makes every mount point before it mounts anything of the machine's.
`/tmp` is a new tmpfs.

## Fetching one

skopeo and umoci do it. A library would have spared their installation, but we know none for Java that also unpacks layers, and whiteouts and links that lead outside are where such code goes wrong.
An image is an entry of `SetupCache`, so sharing, eviction, lost files and failures were already decided.

A tag is pinned where it is submitted. If servers did it, they would need every user's keys, and would call any host that a user names.

## Limits

Workers on one machine do not share an image. Debian 12's umoci cannot unpack layers compressed with zstd.

## A job's /tmp is on disk

With `/tmp` in memory the worker could not look behind a link into it, so it failed every suite whose report glob met one. The command's `/tmp` and `/var/tmp` are now folders of its attempt, made just before it starts,
and `JobPaths` follows links to them. No job has touched them when mount points are made there. A finally script comes after the job, so it still gets a new tmpfs.
Holding the tmpfs open from the worker would have covered `/dev/shm` too, but the child would have to pass it back before it runs. That was not built.
