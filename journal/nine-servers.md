# 130,000 machines on nine servers

## The question that one machine cannot answer

Does `release-day.toml` at x3.25 meet every gate on nine servers of 8 cores? That is 130,000 machines, each with its own TLS connection, in three zones 2 ms apart,
with a quarter of the machines 80 ms away. And does it when a whole zone goes at once, with its three servers and a third of the fleet (`release-day-zone.toml`)?

The servers alone have 72 cores, and the rig needs about 25 more. One machine has 32, one disk, and no delay.
The smallest cluster for it is the nine servers, eight hosts for the fleet (a process may open 20,000 files), six for callers and one for the checker.
