# A dead server stays listed, and a checkpoint stays in the store

Two seeds fail at f29e9317. Neither loses data or answers wrongly, and neither has been traced to its cause.

| Seed | What it shows |
|---|---|
| 96000255 | Five servers hold five replicas, and one dies for good. A spare joins, and the dead one holds nothing, but it is still listed five minutes later |
| 96000849 | A job saves in the store and then fails. Ten minutes after the end, the store still holds that checkpoint. It is not known whether the collector or the check is wrong about a kept checkpoint |
