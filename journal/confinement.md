# Keeping a job from other people's keys

## The problem

Under `squall up` a job could read `../../../../admin.token`. Any job could read its worker's token file, and another
job's `--secret` in `/proc/PID/environ`. The default had to stop that for a worker that is root, root with `--job-user`, or
an ordinary user, and leave process IDs, signals and checkpoints as they were.

## The means

Only the last was built. The others were ruled out by how they work, apart from one trial of Landlock.

| Option | Why not |
|---|---|
| Delete token files once read | `cluster.json` must hold tokens, and a worker must be able to restart |
| Landlock | It only lists what is allowed. To hide a folder in `/tmp`, new files in `/tmp` must be unreadable too. It rules out mounts, and so Apptainer, and did not keep a root job out of `/proc/PID/environ`. |
| A PID namespace | It alone would hide arguments from an ordinary user's jobs. But the command becomes an init that ignores TERM, or needs one; and every job has the same `$$`, so `/tmp/x.$$` collides. |
| A mount namespace alone | `/proc/PID/root` of any process of the same user leads out of it, and root unmounts |
| **A mount and a user namespace** | Chosen |

The mount namespace covers each hidden folder with an empty tmpfs, and binds the job's own folders back. The kernel lets
no process look into one outside its user namespace, so `environ`, `root`, `cwd`, `fd` and `mem` need no rule of their own.
Root can also mount `/proc` with `hidepid=ptraceable`, which hides `cmdline`. An ordinary user cannot: that is the gap.

Root's jobs get a map of all IDs, because with root's alone `tar -x` cannot set owners. Only a process outside the
namespace may write such a map, so a short-lived child makes each one. They are never reused, as a process that had
escaped one job could then read the next.

Whole folders are hidden, not the tokens in them, since replacing a file by rename removes any mount on it in every
other namespace, and `up` replaces `cluster.json` while jobs run.

## Running code between clone and exec

`posix_spawn` has no step for namespaces, and a process with threads cannot enter a user namespace.

| Option | Why not |
|---|---|
| `unshare`, `mount` and `setpriv` from util-linux | Five or more programs for each job; their failure looks like the job's exit code; a shell must carry the variables past them |
| A helper in C | A C compiler to build, and a binary for each processor |
| A chain of `makecontext` calls | It cannot stop at a failed step, so a job would run unconfined |
| **A table of system calls, walked by 13 to 16 instructions** | Chosen |

So every failure comes back as an error number of a named call, before the command has started. The same table sets the
mark, `oom_score_adj` and the user, which removed a lock, a race and `setpriv`. The AArch64 instructions were run under
QEMU with a table of five calls; no whole worker was.

## Cost

3,000 jobs of `true` on one worker with 32 slots, start-up and half a second of idling included; three runs each, in turn.
The 32-core machine had a load of about 80, so the times are rough.

| | Seconds | CPU for each job, in the worker and its children |
|---|---|---|
| The release before | 6.6 to 9.8 | 2.8 to 3.0 ms |
| Confined, ordinary user | 8.4 to 10.8 | 3.5 to 4.1 ms |
| Confined, root | 11.6 to 12.6 | 4.5 to 5.5 ms |

In an earlier round, at a load of about 50, `--no-confine` took 5.9 to 6.9 s, the release before 6.1 to 10.6 s, and root
12.9 to 15.5 s. Root's first mount namespace was then freed while the worker waited; it is now held open until exec.

We took the rest for the cost of mounting. A profile of the one thread that watches all jobs showed otherwise: it spent 37% of its time
waiting for two children in turn, the maker of the user namespace and then the job, each of which first had to be given a core. Four other threads
now start jobs. In turn with the release before, at a load of about 70, 5,000 jobs took 9.1 to 12.5 s against its 11.1 to 18.4 s.
Root's confinement still costs about 2 ms of CPU a job. Reusing user namespaces would save some of that, and was ruled out above.

A child that is starting holds copies of all our descriptors. A shipped program that was being written just then could not be run ("Text file busy"),
so such files are written only while no child is starting.

## Checkpoints that come from /tmp

A job's folder is a mount of its own, so `mv "$(mktemp)" "$SQUALL_CHECKPOINT"` became a copy. The worker took that for a write in
place: it dropped a save made as the job's last act, and accepted a copy that was cut short if the job lived on.

| Option | |
|---|---|
| Point `TMPDIR` into the job's folder | Does nothing for a literal `/tmp`, and the long path leaves little of the 108 bytes that a socket's name may have |
| Tell `mv`'s steps from inotify's events | Chosen. A write in place that creates the file with mode 600 looks like an unfinished copy, and is passed over |

A bare `rename` from `/tmp`, such as Python's `os.replace`, still fails, and BusyBox's `mv` counts as a write in place. The kernel renames only
within one mount, and a mount is what hides a job's neighbours. None of these was built:

| Option | Why not |
|---|---|
| Random names in a folder that cannot be listed, and no mount | Command lines show the names to other jobs |
| Reach the folder through `/proc/self/fd` | Programs close their descriptors, and the path means nothing outside the job |
| A short link as `TMPDIR`, into the job's folder | Jobs that share a lock file in the temporary folder would silently stop sharing it |
| A fixed tree of folders, in which each job covers the siblings on its own path | It would work, at about a dozen more mounts for each job, and all workers would have to share the tree |

Jobs were later given [a `TMPDIR` of their own](job-folders.md) after all.

## The certificate authority

The manual told people to give `ca.pem` to their browser, and it could sign for any site. We first only removed the advice, in the belief
that name constraints would stop `cluster add` at any address outside them: tokens pin the hash of the authority's certificate, so it seemed that
it could never change. But a second certificate for the same name and key verifies the same servers.

| For a server at a host that is not permitted | |
|---|---|
| Give it a certificate for a made-up name | Our clients check no names, but curl and Prometheus could never reach it |
| Pin a certificate without constraints, and give users one with | No client changes, but every server then shows a root that can sign for anything |
| **A new, wider certificate, with the pinned one after it in the chain** | Chosen |

The JDK ignores the constraints of a trusted authority, so Java clients and peers needed nothing. OpenSSL applies them, so the Python client
trusts the first certificate in the chain that has the pinned one's key. Clusters that 0.1.0 made keep their authority as it is.

## A token's file that is replaced

The kernel drops the mount on a file that is renamed over. Hiding the token's whole folder would be safe, but that is often a home or `/tmp`.
So the worker watches the folder, and mounts again in each running job's namespace. A job that polls in a tight loop can still win that race.
