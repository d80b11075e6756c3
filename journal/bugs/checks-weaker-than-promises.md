# Checks that were weaker than their promises

inherited-67 to -71, -74, -75 and -78. Found by a model that read the tests' history. None hid a known fault of the product, but for the withheld save.

**Cause.** Each was loosened when the product failed it, by the author of that change, often by taking the product's own word.

| Check | It let pass | Now | Shown by |
|---|---|---|---|
| The audit's `stored-resumption` | A run that lacked a provisional failure's accepted save, by the servers' own time or none | No excuse, as [no such save takes effect late](withheld-save-takes-effect-late.md) | Its planted story |
| The rig's `CheckpointRules` | The same save, after any later lease | Only after leases that ran nothing | `CheckerTest` |
| The audit's `retry-saves` | One retry less for each attempt that said its files were lost | The save must be large, and a holder must have recorded the failure without running | Two planted stories |
| `LeaseRules` | Any length that a leader gave its election | At most the time since a leader last committed | The planted `election-costs-a-whole-lease` |
| `UsageRules`, the audit's `usage` | Any `leastRunMs` | At most the time to the last renewal, or in the audit to the sight of its end | `lost-attempt-timed-to-its-expiry`, and a planted story |
| Planted bugs | `declined-line-offered-again` was dropped, as no seed caught it | It is back, and seeds with caps end with a `DeviceSqueeze` | That bug |
| Tests that asserted a fault | A container's lost saves, a false finding and a cleaner | Each is an expected failure with a row. Those of zones and epochs [rightly stay](limits-that-are-the-safe-outcome.md) | `test_known_issues` reads every table |
| The audit's `blame` and `starved-start` | Anything, as they were in no run of CI | `faults/` runs both, as expected failures. The half of `blame` that no open bug breaks is now `kept-failures`, and must hold, as must the checks of files | `test_audited_fleet`, `test_open_progress` |

Three more were loosened while those were mended. A model that reviewed the changes found them.

| Check | It let pass | Now |
|---|---|---|
| `HttpTest`, on epochs that were never granted | Any release, as the call had a field for which it is refused first | The call is well formed, and the next epoch must get 409 |
| All of `faults/` | A command's note that stops a sound cluster, as notes were off | They are off only where a test has another witness |
| A second run's checkpoint on real processes | Any, as its test went with the wrong verdict that it asserted | It asserts what the run was given |

The new bound on elections was itself too tight, as seeds 3057 and 140201552 showed. It took a term's roll call for the end of its election, whose cost comes in the next entry, and so counted only 2 s of any.

A second model then read the changes that the first had made itself, or had not seen.

| Check | It let pass | Now |
|---|---|---|
| `kept-failure-ignored` | No check of verdicts caught it, only one of reads | `VERDICTS` fails if a lease that carried a last failure passes its job |
| The bound on `leastRunMs` | Anything, as it read a brief job, which lists no attempts. Its planted bug was not caught | It reads the whole job, and the third seed catches that bug |
| `WebhookRules` | One end under two IDs, once IDs named their branches | Each end has one ID |
| `InputsTest` | A job that saw a new store for 20 s | The two seconds that the known issues admit |
| `CommitsTest` | Any partition for a real ID, as it came to use its own IDs | `RunCommandTest` has the real ones |
| `test_rehearsals` | A cluster that was down during a rehearsal. Its expected failure was deleted | It is back |
| `WatchedMachine` | Any fault in what counts as work, or in outvoting by hashes. Seeds ran the interface's defaults in their place | It passes on every call, which `WatchedMachineTest` holds it to |

Four mended rules have planted bugs that seeds catch: `cancel-drops-a-failure`, `kept-failure-ignored`, `input-takes-later-runs` and `withheld-save-outlives-a-run`. No seed caught the last until their broken machines saved as they failed.
`GateTrial` catches four more, of overlapping reruns, waivers and deletes. Seeds have no setups or cases, and lose no majority, so the planted bugs of the other mended rules each name a test.
Three of those tests passed with their fixes taken out, and now fail. `aDependantWaitsForARerunOnItsWay…` stopped short of the 1,000 rounds that it was to outlast.
`aSoundSetupIsTriedBehind…` submitted its sound job before any setup had failed, so that job came first anyway.
`aLongAttemptCountsThough…` had its young jobs in another partition than the long one.

The three [seeds](../past-runs/seeds-of-0.4.0.md) that failed by the simulation's own faults have their causes mended.
The last was 120011985, where `LEASE_LASTS` counted from a renewal's commit, which took over 2 s on lossy links. A lease that ends too early by that count now passes only if it lasted its whole term from the renewal's arrival.
The check bounds that by its own clock, at the proposal of the next tick. The seed passes at its own commit, and `SlowMajorityTest` has the case.
