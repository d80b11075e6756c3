# Snakemake's attempts are fenced on the shared disk

**The problem.** Leases fence Squall's records, but a Snakemake step's result is a file. A copy can outlive its job (a cut-off machine) or
its Snakemake (a hang-up, or a cancel that an outage lost). In each of 2 runs of both, a workflow then passed on mixed or half-written output.

**Options.** Only the last was built. The others were ruled out by reading.

| Option | Why not |
|---|---|
| Tag jobs by their outputs, and cancel the old one first | A cancel reaches no cut-off machine, and returns before the copy has stopped |
| A worker kills an at-most-once job after a lease with no renewal | Every long outage of the servers would kill all steps |
| `flock` on the shared disk | A frozen holder keeps it for ever, and many mounts have no locks |
| The job removes the outputs, or forces the rule | With the old copy alive there are two writers. And only Snakemake knows which folders it may remove |
| Wait for the old copy in `submit` | Snakemake submits one step at a time, so 1,000 lost machines would take hours |
| Claim in `submit`, and wait in the job | Chosen |

**How it works.** `submit` withdraws each earlier attempt at its outputs. A guard beside each step sees that, stops all its processes and then
kills them, so none cleans up. A new job waits up to 10 s for earlier copies to leave. If one was alive, or an output exists, it fails, and
Snakemake's own retry removes the outputs. A copy that was taken for dead and wakes withdraws the attempt that replaced it.

**A wrong first guess.** To have each guard watch a file for each output. A step may have thousands, so it watches one file of its own.

**Not tried.** A real NFS mount. The files are opened, never only looked up, since that is when NFS asks its server.
