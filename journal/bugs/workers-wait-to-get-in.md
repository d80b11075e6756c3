# Past capacity, a dead server's workers lose their leases

overload-1 and inherited-54, found by a model that tested overload. **Open.**

**How it shows.** `release-day-short.toml` with TLS at scale 0.6, on three servers of one core, of which one is killed. Tens of thousands of healthy machines' leases run out.

**Cause.** The survivors take in about 250 workers a second, so the last wait for longer than their leases have left. Their handshakes share the core with callers, saves and compilers, and the lease clock does not know of the line.

**Tried, and not kept.** Once the workers' line had been backed up for 5 s while workers were changing servers, that server began no submission or small read, and all leaders stopped their lease clocks for up to 12 s. Three runs each, in turn, on a quiet host of 32 cores:

| | Healthy leases lost, one core at 0.6 | Two cores at 1.5 | Longest requeue that the rig saw, s | Runs with violations, of six |
|---|---|---|---|---|
| 7a0e92a5 | 27,136; 35,633; 29,927 | 0; 0; 0 | 74 to 78 | 1 |
| With that change | 11,765; 189; 29,621 | 0; 0; 0 | 63 to 74 | 2 |

So it may help, and does not mend it. The violations were probably requeues that the rig saw late, as its reads fail there (overload-2), but those runs did not keep their text. A clock that stands still could also make them true, and promise 5 comes first. So the rig must judge requeues soundly before this is tried again.

**Test.** `LateRenewalsTest.aDeadServersWorkersKeepTheirLeasesWhileTheyWaitForHandshakes`, which is expected to fail. Its line of handshakes is a model of the real one.

**Left to try.** Find where the core goes once callers are refused. Refuse at once, not after 5 s. Take first the workers whose leases are nearest their end. Lower the priority of the callers' threads.
