# A failure stands by when it appeared

This changes "Failures that our own signal may have caused" in [owed-cases.md](owed-cases.md).

## The problem

The worker gave some failures their standing, and the servers raised the rest by the kind of ending. Each new ending had to be added on
both sides, and five were wrong: trouble that began before the job, a kill for memory, an ignored slice, a timeout and `fail`. The first three
let a failed case be left out. The last two made `not ok - killed` a case that no run could pass.

## The rule

`ReportReadings` numbers its readings, and makes one before each signal. A failure is the job's own unless a signal came before the reading
that first showed it, or a TERM to all processes within a second after it. What follows a signal is marked, and no ending raises it.

| Option | Why not, or why |
|---|---|
| Raise on every hand-back | `not ok - killed` would be owed after each reclaim |
| Add the missing endings to the servers | They cannot tell what came before a signal, so timeouts would stay wrong |
| Hold every failed attempt for the second in which a shutdown could void it | It slows each job of a bad build |
| **The worker decides. The servers still raise what is unmarked when they record a failure** | Chosen. Only an attempt that met trouble or was stopped waits for that second |

A reclaim's checkpoint signal does not wait for the reading. A TERM waits for at most a second. A reading that ends later than that
counts as before the signal, since a needless failure is the safer mistake. An on-timeout script is no signal, so a case that fails while
it runs is owed in full. But the skips that the timeout allows are those from before the script, which may itself signal the job.

## What stays a limit

A true failure that is first written after our signal may be left out later (L5). We weighed putting such a pass in doubt. But
`not ok 2 - killed` and `not ok 2 - crc`, each followed by a run that does not list it, differ only in a name. So the mark would fall on each
reclaimed job of a tool that prints such a line, and no rerun could lift it. That is [the bug](bugs/killed-case-owed-after-timeout.md) that we have just mended for timeouts.
We did not build it, and nobody else has yet tried to break this argument.
