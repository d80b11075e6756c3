# One judge of deadlines

## The problem

`status`, the list of late sweeps and the dashboard each judged a sweep against its deadline. All said "on track" while a job was held or
fitted no machine, since the forecast counts every queued job as one that will start. None counted reruns, so a sweep that was mended an hour late was green.

## The rule

`Outlooks.judge` decides, on the server. The others show its `pace`.

What `explain` knows is now of two kinds. A **limit**, such as a cap or a full pool, passes as running jobs make room, and already shows in how many run.
Anything else **blocks**: a hold, the brake, no machine that fits, a pool that does not exist, a server's shortage, a prerequisite. A blocked sweep has no forecast.

## Options

| Option | Why not |
|---|---|
| Keep the forecast, and clear only `onTrack` | Its finish would still be shown, and be as false. With no forecast, a script that reads `onTrack` is right too. |
| Forecast only the jobs that can start | The deadline is for all of them. |
| List every blocked sweep as late | Each later stage of a pipeline would be, all day. Those are left out until they are overdue. |
| Leave out sweeps that run nothing | We did at first, to save reading each and asking all servers what fits it. But then a sweep left the list when its last running job ended, just when it most needed someone. |
| Count every rerun's last result | A sweep that passed in time would turn late when somebody tried a test again. Reruns count only if the sweep needed them. |

## What it costs

- The list of late sweeps reads every unfinished sweep that has a deadline, up to 2,000 for a page.
- A sweep with `--after-each` has no forecast until none of its jobs waits for the earlier stage.
- We first let "no worker is connected" always block. But workers that make single calls are never connected, so it blocks only while none of the sweep's jobs runs.
  When a whole fleet dies, "on track" can therefore last for one more lease.
- A sweep that was mended in time, and is rerun again after its deadline, shows as late.
