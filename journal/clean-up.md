# Deleting a folder without deleting what is mounted in it

## The problem

A job ran `mount --bind SHARE data` and timed out. The worker removed its folder with `rm -rf`, and with it every file on
the share. The watchdog, the rig and `cluster add` deleted trees in the same way.

| Option | Why not |
|---|---|
| `rm --one-file-system`, `find -xdev`, comparing `st_dev` | A bind mount of the same file system has the same device |
| Read `/proc/self/mountinfo` first | Misses a mount that is made during the walk |
| Unmount first | The mount is not ours, and it takes root |
| `openat2` with `RESOLVE_NO_XDEV`, or `statx`'s mount ID | Linux 5.6 and 5.8, and native calls in code that the server and the command share |
| Rely on the job's own mount namespace | Not there with `--no-confine`, or for a mount made from outside |

## The design

`FileTrees` walks by open folders (`SecureDirectoryStream`), so a link or a mount that appears above it changes nothing.
It tries `unlink` and `rmdir` first, which the kernel refuses for a mount point. After opening a folder it asks to rename
`.` from there to the parent. Linux compares the two mounts before it looks at the names, so the answer is `EXDEV` for
another mount and `EBUSY` for the same, and nothing is ever renamed. That tests the folder that was opened, not its name,
so there is no race. Modes are changed only after that test.

A folder that its owner may not read cannot be opened, so its mode must be changed by path. It is first renamed to a
random name, which fails for a mount point.

The watchdog is a shell, and no shell tool can do this. It tries `rmdir`, which is enough after most orderly exits, and
otherwise starts a JVM for `FileTrees`.

## Wrong guesses

- The first version removed folders on a cached thread pool. A machine that is out of processes cannot start a thread, and
  that is when removal matters, so the threads are now started with the worker.
- The old short cut for an empty job folder deleted `work`, `checkpoint` and `result` by path. With a share mounted on the
  job's folder itself, those were the share's.
