# A full pass did not clear a failed set-up

toolbox-2 and toolbox-3. Found by a model that ran real Surefire.

| After a failed `@BeforeAll` | Cause | Fix |
|---|---|---|
| Beside 300 failed cases, no rerun passed | The mended class shifted the cases of which a digest was kept | There is a digest for each stretch between failed set-ups |
| Of a class with parameters | `S[1].boots` was not in the scope `S` | It is |
| Of a class that inherits its nested tests | They are named by the parent | Such a case keeps its suite as one more scope |
| Of a class with only nested tests, and a reclaim | Those lie in a report of their own | `TEST-S$N.xml` answers for `TEST-S.xml` |

Renaming inherited cases would have been shorter, but would change the names that exports hold.

**Tests.** `EarlierFailuresTest.afterManyFailuresAMendedSetUpMayAddItsCasesAmongThem`, `onlyAPassOfWhatFailedClearsIt` and `ReportWatchTest.aNestedClassClearsTheSetUpAroundIt`.

**Cost.** Two fields.
