# Google's notice is used only where the machine is known to have one

## The problem

The worker took Compute Engine's `preempted` flag for a warning of 29 s, and let jobs run on for most of that. Google's pages on Spot VMs say otherwise. By default the notice lasts 0 s: the shutdown
begins as the flag is set, and its 30 s are best effort. So the jobs got the system's TERM before they were asked to save. A notice of 120 s can be had with `--preemption-notice-duration=120s`.

## Options

We found no key of the metadata server that gives the notice's length.

| Option | Why not |
|---|---|
| Always hand back at once | Safe, but a job loses up to 100 s of work, and one that cannot save loses its chance to end |
| Always count on 120 s | A machine that lacks the notice would lose its last saves |
| A worker's option | It is set in the boot script, and the notice in the template, so the two could disagree |
| **An attribute of the instance, set by the same command as the notice** | Chosen |

Without the attribute, or while it cannot be read, the worker hands back at once. All of this has been tried only against a mock.
