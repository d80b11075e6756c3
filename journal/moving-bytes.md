# Moving bytes

## The problem

A regression needed 27 lines of scripts and rclone on every worker to get its waveforms back, and an upload that was lost still passed the gate. Now workers
and clients move files themselves, with one piece of code: `squall.client.files`. The Python client has its own, since it may use only the standard library.

## The worker's compiler

Workers ran without the optimising compiler, to save CPU and memory. Only that compiler uses the processor's SHA and AES instructions.

| On one core | Without it | With it |
|---|---|---|
| SHA-256 | 70 MB/s | 1,000 MB/s |
| AES-GCM, as for a bucket over TLS | 17 MB/s | 2,800 to 4,000 MB/s |

The cost was measured as a new worker's own CPU and memory over 3,000 jobs of `true`, twice each, in turn with the old flags, on a crowded machine.

| Flags | CPU | Memory | |
|---|---|---|---|
| Just turn it on | +19%, +34% | +14 MiB | |
| Keep it from all but cryptography, by a directives file | +15%, +40% | +9 MiB | The wrong guess was that it was the cost. Most is the profiling code that runs while a method waits for it |
| Raise its thresholds 40 times, or all thresholds to 6 times | +21% to +50% | +6 to +10 MiB | The same code runs for longer |
| That file, and thresholds so low that methods are refused straight from the interpreter | -3%, -6% | +2 MiB | It needs a file beside the jars, and the JVM prints a line at each start |
| **The same thresholds, and a limit of one node for all but cryptography** | +3%, +12% | +0 to +4 MiB | Chosen. The differences between the last two are within the noise |

A native provider would leave the compiler off, but adds a library for each processor, which must be unpacked to a folder that allows it. It was not tried.

## Choices

| Choice | Why, and what lost |
|---|---|
| `HttpURLConnection` | It is in `java.base`, and fills our own buffer. `HttpClient` needs another module and makes a buffer for every 16 KiB, in a worker whose young generation is 4 MiB. The two were not timed. Its writes have no time limit, so a second thread makes them |
| Rounds | A round gets fresh addresses, and tries all that is left. Lapsed addresses, throttling and outages are then one case, and no stream sleeps |
| Sixteen streams for a whole process, of 128 KiB each | Memory does not grow with files or jobs |
| Files of up to 1 MiB are packed | 10,000 outputs of one job are 10 objects. A range still gives any one |
| Hashing beside the upload; on the way down, as parts join up | Hashing first or last would add a second for each GB |
| A draft ends with a byte for each part | A download resumes with no second file. The digest still decides |
| An upload's record is keyed by inodes and times of change | With sizes and times of writing, a reproducible build could be given the last build's parts |
| Only `NoSuchKey` means missing | A proxy answers 404 while its store is away, and that would fail jobs |
| A folder store names a path that must exist | A machine without the mount would make the folders on its own disk, and pass with no outputs |
| Outputs are stored before the finally script | A missing output decides the verdict, which the script is told and may not change. The price: it waits out an outage of the store |
| Globs start at the job's folder, also with `--cwd` | A worker that is root would otherwise read any folder for a job |
| Inputs are read-only mounts; copies where jobs are not confined | With hard links, one `chmod` spoils the cache for all. `find` and `tar` do not enter a symbolic link |
| The cache blocks, and transfers take turns at an entry | If the job that fetches is cancelled, the next carries on from its drafts, under its own lease |
| A checkpoint is held by an open descriptor | The job may rename the next one over it at once, and nothing is copied |
| A job that has not saved yet is taken to save all its memory | A signal that comes too early costs some machine time, and one that comes too late costs the work |

## What the first version got wrong

| Wrong guess | What happened | Now |
|---|---|---|
| A job that waits for the store may keep its slot | In an outage every slot would fill with ended jobs | After 2 s with no upload moving, they give up their slots. Jobs with devices, or that wait for an input, still keep theirs |
| A lease has one provisional verdict at a time | The answer to the one without files cleared the newer one with them | An answer clears only what it answers |
| Sixteen streams bound the worker's memory | 10,000 jobs with an output each took it from 83 MiB to 221. Buffers that belonged to threads held 10 MiB; pooling them, and dropping a timer that kept each attempt, gave 186. The rest was garbage: the serial collector lets the old generation grow to its limit first | A full collection whenever the heap has doubled gives 147. The last two were measured on crowded cores, with fewer jobs a second |
| A store that fails says so | A frozen one left `logs` silent for a minute | After 5 s it says that no byte moves |

## Trials

On SeaweedFS, with a real worker: a store that was frozen for 36 s in the middle of a 1.5 GiB output, then killed and started again, cost that job no attempt. A job without files ran
meanwhile. A checkpoint of 50 MB was accepted 1.7 s after its rename, of which 1 s is the wait that every save has.
