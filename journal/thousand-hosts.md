# What only showed at size

## The runs

`thousand-hosts.toml` ran once each on 10, 100 and 993 hosts, and `corvane.toml` once at full size. [Past runs](past-runs/servers.md#a-thousand-machines) has their figures.
No promise broke in any, and the big run needed no change to the product.

## What we saw

| Only at | What | So |
|---|---|---|
| Nine servers | Workers were spread 14 to 1, and idle links made most of the entries | [Both were mended](full-load.md#from-340-ms-to-50) before the run on 100 hosts |
| 993 hosts | A new worker's first job took 1.4 s at the median, against 1.1 s on 100, and 4.5 s at p99 against 3.0 | Hosts were 47% busy at the median, against about 36%. A worker's start costs 0.8 s of CPU, so we left it: the gate needs a core that is free |
| 993 hosts | Destroying 149 hosts took a call of 20 s, though all fell silent within 3 s | The server's power was cut 10 s after them, not 15. We timed that fault by watching its port, as a planned time would have been wrong |
| 993 hosts | A job that was handed back lost up to 12.5 s of work, and 0.9 s at p99. With simulated machines it is 0.15 s at most | Not looked into |
| 993 hosts | Each server logged about 20 warnings, of failed TLS handshakes | Left |
| Two hours | The rig's fleet processes grew to 23 GB each, and its timers were up to 14 s late | It had four cores, which its own page gives as its cost with nothing to spare. Whether the memory is garbage or a leak is not known |
| Two hours | A server that restarted during the ramp ran at half the others' CPU for the next hour | That was before workers evened out |

## What we got wrong

- We ran other work beside the two-hour run, on other cores, and expected no harm. With the machine's load average at 200, its p99 went from about
  50 ms to 600.
- We expected the servers to be the limit of the big run, and gave them 8 cores. They were under 30% busy.
- We expected memory to force most jobs to be timers inside the workers. All but 5 of 2.6 million attempts were real processes.

## How the rig treats a lost host

- A part that is silent for 15 s is lost, and so you may destroy hosts during a run. Its machines
  count as vanished from when it was last heard. A part that cannot hear the checker for 20 s stops
  its machines. So do real workers that cannot hear their part. The report lists lost parts.
- A lost part's last records are missing, so a few results may be learnt only at the end. The run then
  waits out its drain, and `lastResultS` is too late.
- Promise 5 allows a lost part's jobs 37 s more, in which its machines may have lived on. `requeueS`
  allows nothing: it counts from when the part was last heard.

## What one host's share costs

| One host's share | CPU | Memory |
|---|---|---|
| The part | 1 to 2% | 133 MiB |
| 39 workers, with TLS | 19 to 26% | 1,720 MiB |
| 975 jobs, each a shell and its `sleep` | 13% | 300 MiB |
| Starting 37 workers and their jobs | All of it, for 60 s | |

That is one run at `--scale 0.001` under `taskset`, on a busy 32-core AMD EPYC virtual machine, against
servers built to pace workers as a large fleet's do. Memory is PSS and page tables. `--real-jobs 10`
leaves more room. A worker needs about 0.8 s of CPU to reach its first job there, and shares the core, so
expect such a host to miss the gate for a new machine's first job. [The journal](past-runs/servers.md#a-thousand-machines) has a run at full size.
