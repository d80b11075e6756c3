# fleet-11: drained machines got jobs, and a wait could not end for a large zone

Found by the models that searched 0.2.0 for bugs.

A server that had been down granted jobs before it had heard the directory. It now grants none, after a start or after it has
heard no partition, until it has asked for the settings. If the partitions answer and the directory does not, it goes on after one
more try of 4 s: the other servers' pulses have brought their copy by then. For pauses and shorter cuts, see [t-operator-3](t-operator-3.md).

`POST /v1/leases` ignored drains. Such a pull now gets no job, also if it is already waiting. And `--wait` needed every machine
listed, of which a reply holds 10,000. It now compares two counts.

Tests: `DrainsTest` and `DrainTest`. Cost: one read of the directory before a server's first grant.
