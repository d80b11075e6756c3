# Thousands of reruns of one sweep stalled its partition

Found by a tester, a model, who reran 4,000 failed tests one by one. `wait --with-reruns` never answered, and one `--after` stopped all three replicas for 23 s.

**Cause.** `Fold` compared the parameters of every two members, even if they had no index in common.

**Fix.** It passes over such members, and stops once each of a member's tests is matched. Waivers do the same.

**Test.** `FoldTest` counts the comparisons.

**Cost.** None. A read still loads every member in one step.
