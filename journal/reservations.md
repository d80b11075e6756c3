# A reservation that leads to no start is reviewed

## The problem

An urgent job needed a whole machine. Each server kept the first machine that asked, and each of those held one job of 15 minutes. After 90 s the job still waited, half of the slots
were idle, and over 240 less urgent jobs had started on machines that turned over every few seconds. A job that stands by for its team's limit had the same fault.

## The options

Nobody knows how long a running job will take. Only the last option was built.

| Option | Verdict |
|---|---|
| Keep the machine whose oldest job is youngest | Right where run times vary, and the worst choice where all jobs take an hour |
| Move the reservation after a fixed time | Where jobs take longer than that, it never completes |
| Keep ever more machines | With long jobs it idles the fleet for one job |
| Keep the machine that is nearest to having room | The last slot may be held for ten hours |
| **Keep the first, and try others beside it, with a patience that grows** | Chosen |

A machine that has gained no slot, memory or device since its last review has stalled. It no longer counts, so the server keeps another. As many as may be kept may also stall, and those stay,
so no job waits longer than it did before. A further one that stalls goes back to work, and is not tried again for a while.

The first review comes after 5 s. Later ones come after half of the reservation's age, or a quarter of the whole wait if that is more. So a server tries about four machines in the first half minute,
and in the end waits out jobs of any length. Machines with short jobs ask most often, and so are tried first.

At most twice as many machines stand idle as before: 4% for jobs that are not urgent.

## Measured

On toy machines of four slots, with short jobs of 3 to 4 s (`ReservationsTest`):

| Machines with a long job | The wide job starts within |
|---|---|
| 3 of 6, where the others are busy for 18 s; the same for memory and for devices | 20 s |
| 11 of 12 | 45 s |
| 3 of 6, and the short jobs take 90 to 120 s | 10 minutes |
| All 30 | Never, and at most 6 machines keep room |

## Two faults that other seeds showed

- A team waited for a machine with its permits together, but unused permits made its wide lane rest. Narrow jobs then took them, again and again: 7 of 16 seeds. A lane whose team waits for a machine no longer rests.
- Each of three servers at once kept its only machine for one job, so a narrower job had none: 5 of 16 seeds. Unless the job is more urgent, the server that leads its partition now has 3 s to itself.
  After that each server may still keep a machine for the same job. To count them across servers would take a survey, which was not built.
  It would also gain little. A server that has only machines with long jobs must not keep the others from trying theirs, so each would join in at the first stalled review, after 5 s.
  The cost is at most two machines for each server. `ReservationsTest.onlyOneServerKeepsMachinesForOneJob` is expected to fail.
