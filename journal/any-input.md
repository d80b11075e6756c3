# No accepted input halts a server

## The problem

A result whose data was 33 objects deep halted every server that read it, also after a restart. A time limit of `999999999d`,
written 110 times in a column, overflowed while a lease was being described, and halted two leaders. In both, the check at the
edge knew less than the code that later used the value, and any exception on a loop stops the server.

## What else was of the kind

| Input | What happened | Found by |
|---|---|---|
| Unknown fields nested as groups, 96 to 99 deep, in a selector or a sweep's options | The request parsed. The log entry around it did not, on any replica, at any restart | Reading, then the property test |
| `1e999` or NaN in a result's data | No page that held the job could be printed as JSON | Reading |
| An offer of 2^60 slots on a worker's stream | An overflow chose a negative place in a list, and the front halted | Reading, then the property test |
| A sweep of rows with one column named twice | An internal error instead of a refusal | The property test |
| 900 columns with long names | The bound on a grant's answer left names out, and `Acquire` had no bound at all | Reading |
| Following a cancelled sweep of 100 million jobs | Its indexes became one array of 400 MB | Reading |
| 80,000 braces in a command, and 1,000 columns | Each brace was compared with every column, for each lease | Reading |
| 100 large sweeps, or many machines with failed setups, in one page | The reply passed its limit | Reading |

## Options

| Option | Verdict |
|---|---|
| Catch every exception in `apply` | No. A command that stops halfway leaves state that differs from what the rules mean, and halting is then right |
| Refuse all unknown fields | It does nothing for what is already stored, and a newer worker must be able to talk to an older server |
| **Drop unknown fields wherever a server parses its own bytes, and allow 200 levels there** | Chosen. One place covers every message, stored ones too |
| Limit data to the worker's 20 levels | Programs that sent 21 to 32 worked, and would have broken |
| **Refuse only data that some parser cannot read; give what is stored as JSON text from that level on** | Chosen. Nothing that could be read changes, and nothing is lost |
| **Catch failures where a reply is built or parsed** | Chosen. Queries and the describing of leases change no state. A store that cannot be read still halts, so that another server leads |

The larger bound on a lease changes how many jobs one entry grants, so it holds only for entries of format 3.

## The test

`AnyInputTest` takes a sound request for each call, changes one or two fields by the descriptors, and sends it as gRPC or JSON to
one real server on a simulated machine. It then leases and reads everything, kills the server and reads again. Each reply must
pass a stock parser in both encodings.

| Mend taken out again | First seed to fail |
|---|---|
| Both limits on depth | 1 |
| The overflow of an offer | 3 |
| Dropping unknown fields | 12 |
| The limit on durations | 19 |

Its first 12 seeds passed at once, which proved little: seed 17 found the doubled column, and the duration needs seed 19. It now runs
20. Seeds 13 to 312 passed, in 147 s. It keeps values small to stay quick, so `LargeInputTest` has the cases of size.

## What is left

A lease that cannot be described is logged, runs out, and is tried again for ever. No input is known to cause that.
