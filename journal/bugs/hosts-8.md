# Small faults in JUnit reports, deadlines and the manual

Found by the models that searched 0.2.0 for bugs.

- A numbered name such as `same (2)` could be another test's own. Numbered names now count as names (`TestNamesTest`).
- Totals had the digits of Java's locale (`ResultsTest.junitTotalsHavePlainDigitsUnderAnyLocale`).
- `--deadline 02:30` added a day to a time that summer time had moved, and missed the hour that comes twice (`QuantitiesTest`).
- The manual says to stop every server first once certificates have expired.

No cost.

The test of `TZ=GMT+3` failed once in CI. By reading, a thread that prepares libraries was finding the default zone just as it was being set, and overwrote it. The zone is now set before that thread starts.
