# A waiver covered a failure that the dashboard had not shown

**Trigger.** The dashboard counts the failures again before it sends a waiver. A job that failed between that count and the waiver's entry was waived too, so its gate passed.

| Option | Why not |
|---|---|
| Name the jobs that were shown | One known bug may fail 30,000, and a queue has no indexes |
| Send the count, for each partition to check | A partition sees only its part, and a queue only a slice at a time |
| Waive what failed before a time | Leaders' clocks differ, and each failure's record would be read while entries wait |
| Waive only what has ended | A rerun can still begin, and whoever is on duty waives while the sweep runs |

**Fix.** Each partition already numbers its jobs as they end, for followers. The dashboard takes such a cursor before its recount, and the waiver leaves out whatever ended after it.
A cursor that is too old, or of another history, waives nothing.

**Test.** `WaiversTest`, and `tools/web/acting.test.js`, which holds the call back while a job fails.
