# Checks that were weaker than their promises

inherited-67 to -70, -74, -75 and -78. Found by a model that read the tests' history. None hid a known fault of the product, but for the withheld save.

| Check | It let pass | Now | Shown by |
|---|---|---|---|
| The audit's `stored-resumption` | A run that lacked a provisional failure's accepted save, by the servers' own time or none | No excuse, as [no such save takes effect late](withheld-save-takes-effect-late.md) | Its planted story |
| The rig's `CheckpointRules` | The same save, after any later lease | Only after leases that ran nothing | `CheckerTest` |
| The audit's `retry-saves` | One retry less for each attempt that said its files were lost | The save must be large, and a holder must have recorded the failure without running | Two planted stories |
| `LeaseRules` | Any length that a leader gave its election | At most the time since a leader last committed | The planted `election-costs-a-whole-lease` |
| `UsageRules`, the audit's `usage` | Any `leastRunMs` | At most the time to the last renewal, or in the audit to the sight of its end | `lost-attempt-timed-to-its-expiry`, and a planted story |
| Planted bugs | `declined-line-offered-again` was dropped, as no seed caught it | It is back, and seeds with caps end with a `DeviceSqueeze` | That bug |

**Left.** The audit's `blame` and `starved-start` are in no run of CI, since open bugs break them. Those bugs have tests that are expected to fail.
The three [seeds](../past-runs/seeds-of-0.4.0.md) that failed by the simulation's own faults take other courses with each change, and those faults are unmended.
