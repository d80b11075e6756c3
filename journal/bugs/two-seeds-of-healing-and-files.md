# A dead server stays listed, and a checkpoint stays in the store

Two seeds fail at f29e9317. Neither loses data or answers wrongly, and neither has been traced to its cause.

| Seed | What it shows |
|---|---|
| 96000255 | Five servers hold five replicas, and one dies for good. A spare joins, and the dead one holds nothing, but it is still listed five minutes later |
| 96000849 | A job saves in the store and then fails. Ten minutes after the end, the store still holds that checkpoint. It is not known whether the collector or the check is wrong about a kept checkpoint |

## At 43e26ca3

Of seeds 97000000 to 97001499, five fail, none on safety.

| Seed | |
|---|---|
| 97000637, 97001099, 97001170 | A checkpoint stays in the store |
| 97001372 | With five replicas, a dead server stays listed beside its spare |
| 97000281 | With caps and a broken machine, one failing job is still being judged after five minutes. Its lease is renewed and its worker goes on asking. Not traced further |
