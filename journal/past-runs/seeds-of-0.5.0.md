# New seeds shortly before 0.5.0

`simulation/run --from 4000000` at f05b9d56 ran seeds 4000000 to 4023031 in 55 minutes. Four failed.

| Seeds | Check | What showed |
|---|---|---|
| 4008843, 4014527 | `NO_SERVER_ERROR` | A server halted on a `NullPointerException`: MicroRaft's `prevEntry` was null |
| 4005453 | `RECOVERS` | 30 jobs were unfinished, and one server of five was not ready |
| 4005719 | `RECOVERS` | 37 jobs were unfinished, and two of them were running |

The last two were slow, and not stuck: [the check was wrong](../bugs/second-runs-under-a-limit.md).
