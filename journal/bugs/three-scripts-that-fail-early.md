# Three scripts of mended bugs fail before they reach their checks

Each also fails under 0.4.0. A model that fixed replication traced them, and none shows its bug again.

| Its subject | Why it stops | Past that point |
|---|---|---|
| A damaged last frame is not taken for a torn write | It expects the last submission in the last frame, but an empty frame follows that after a clean stop | With the same bit flipped the server does not serve, and denies no job |
| [Consolidation lets a finally script end](leases-3.md) | It allows 70 s. The failure gets a second run, and each run takes 42 s | Both scripts end, and the job fails after 84 s |
| [A later setting is not undone](outages-1.md) | It wants a healthy cluster within 60 s of each cut. After the eighteenth, a server was still [on probation](brief-cuts-keep-a-server-slow.md), as the manual allows for five minutes | The settings of all 18 rounds had stood |
