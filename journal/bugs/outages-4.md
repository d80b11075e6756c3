# outages-4: a cut-off server showed an old brake, drains and backlog

Found by the models that searched 0.2.0 for bugs.

`GetFleet` and `GetGroup` asked the partitions for news and ignored that none came. Drains came from the server's own copy of the
settings. The answer was 200, so no client moved on.

Both now answer 503 unless partition 0 was heard, and `GetFleet` also reads the directory first. If only another partition is
silent they answer with `incomplete`, since the machines are worth seeing in such an outage. `fleet drain` and `undrain` need only
the directory, so they go on without their counts.

Test: `SettingsOnceTest`. Cost: a read of the directory for each `GetFleet`, shared by calls that overlap, and no `squall fleet`
while partition 0 or the directory has no leader.
