# Where and how a job starts

Several wrong answers came from the place that a job was given. Most had been patched by watching the job, and each patch left a gap. These changes alter the place instead.

## Work lies outside temporary folders

A cleaner of `/tmp` took a suite's tests, and the suite passed. We planted files of the same age as the job's, to see what a cleaner would take.
[Each version](bugs/cleaners-and-passes.md) was wrong for [some other cleaner](bugs/cleaner-takes-links.md). The default is now a folder that nothing cleans, and the planting is gone.

| For a folder that the user names under `/tmp` | |
|---|---|
| Refuse it | That ends every trial in a `mktemp -d`, and a disk mounted below `/tmp` is often chosen on purpose |
| Work elsewhere | Chosen for `up --dir`, which names a place for the cluster and not for its jobs |
| Obey, and say so | Chosen for `--work-dir`. The lock keeps `systemd-tmpfiles` out, and any other cleaner is measured |

Scratch disks are purged too, so no list of folders would do. The worker keeps a file and a link dated 1970 in its folder, and their loss is trouble: no pass or save of a running job counts.
It no longer asks whether the job lost anything, which is where each earlier version went wrong. That costs the running jobs' work at each visit, and beside a cleaner that comes more often than a job is long,
the job never ends there, and the worker says why. An unconfined job could break the seal itself, so its fifth such attempt fails.
A cleaner that picks files by name or size leaves the seal, and so does one that has not yet come to it when the job ends. The kernel tells only root who removed a file, so those look like a job that tidies up.

## A named folder is protected, not watched

To catch cleaners that go by name or size, 0.5.0 kept a hollow twin of each of a job's files, and took a twin's loss for a visit. That was about 270 lines,
and a look through every running job's folder each second. It missed files that were under a second old, and one of two like folders. And beside a cleaner of
`*.log`, every job with a log started again for ever.

| Option | |
|---|---|
| Watch more closely | A file that a stranger removes looks like one that the job removed, so some race is always left |
| Permissions | Cleaners run as root |
| A mount in the worker's own namespace | Cleaners do not see it |
| An empty tmpfs over the folder | It hides the files from `du` and from the operator |
| **A read-only mount over the worker's folder, and a writable one below the default folder** | Chosen. `find -delete` took 0 of 200 files, against 200 |

Only the worker's own subfolder is covered, since other programs may use the rest of the named one. A worker that cannot mount refuses, and
`--no-cleaner` is the operator's word that there is no need. `squall up` gives that word for a folder beside its servers' data. The seal stays, as it costs one `stat`.

Where mounts are shared, as under systemd, the obvious order goes wrong twice. The cover spreads onto the writable mount, which is its peer. And a later
remount as read-only reaches no other namespace, so a cleaner in a service's namespace could still delete. So the cover is made read-only elsewhere and then
placed, and the writable mount is made last, from a descriptor that leads beneath the cover.

A worker that dies with its watchdog leaves both mounts. A link beneath the writable one names the other, so any later root worker removes both.

Tests: `ProtectionTest` in `faults/test_work_folders.py`.

## A `TMPDIR` for each job

We had [rejected this](confinement.md#checkpoints-that-come-from-tmp), since jobs that share a lock there silently stop sharing it. But telling a copy from a write in place was one more guess,
so a draft must be renamed, and that needs one mount. The worker's `--pass-env TMPDIR` restores the old way.

A socket's path has 107 bytes. Under a work folder of 36, that of Python's multiprocessing took 117 with our old names, and about 90 with the new.
A short link in `/tmp` would serve any work folder, but a cleaner could take it.

## Containers that mount only the job's folder

The checkpoint lay directly beside that folder. A container makes up the folders above its mounts, so saves succeeded there, and vanished.
The obvious mend is to move the files inside, as `.squall/checkpoint`. We tried three ordinary commands in such a folder:

| Command | Result |
|---|---|
| `git clone URL .` | Exits with 128, as the folder is not empty |
| `git clean -fdx` | Removes the checkpoint |
| `tar -czf "$SQUALL_CHECKPOINT.new" .` | Packs the last checkpoint and its own draft into the next |

Each would harm a sound job that uses no container. So the files lie one folder further down, beside the job's, and a container that lacks them gets an error from every write.
If the job prints that error, a line says what to mount.

A job that ignores the error, or makes the folder inside its container, has renamed nothing onto the worker's file, so nothing was saved or accepted, and no promise covers it.
Nor can the worker fail it: the write happens in a file system that the worker never sees, often in a process of another daemon. All that it sees is the same for a sound job in a container that never saves.
That left the loss silent, so the worker [now looks into containers again](bugs/container-loses-saves.md), and acts only after a hand-back.

0.5.0 searched every mount namespace of the machine for such saves, and failed the job. That failed sound jobs which carry their container's saves out late.
A save that nobody accepted costs only work, so the search is gone.

## No command leads its group

`setsid` forks if it leads its process group, and then [exits with 0 at once](bugs/setsid-passes-at-once.md).

| Option | |
|---|---|
| A `cat` that leads the group | One more program to start for each job, and the jobs would share the worker's session and terminal |
| A shell above the command | It would take signals that are meant for the command |
| **The process that makes the session hands over to a copy, and ends** | Chosen. With `CLONE_PARENT` the copy is still the worker's child |

That takes one more `clone`, which copies no memory, and three more instructions in [the loop that walks the steps](confinement.md#running-code-between-clone-and-exec).
The AArch64 ones were run under QEMU, on a table with a clone and two failures. The cost is that `kill -- -$$` in a job finds no group.

## Work that outlives the command

It cannot fail the job, since many jobs leave a server on purpose, and an idle server looks like a test that sleeps. So it is named in the result and counted for the sweep.
