# Emptying a group removed busy machines with no hand-back

Found by the models that searched 0.2.0 for bugs.

**How it showed.** With one server frozen, or a revoked token, `--tear-down` removed busy machines at once and exited with 0.

**Cause.** A machine whose worker could not be seen was taken to have none. The token was checked only after the branch for `--tear-down`.

**Fix.** Such a machine counts as busy until the two minutes are over. Misnamed workers are told to leave too. The token is checked first. A token that is refused later cannot tell workers anything, so
the budget's end still empties the group.

**Tests.** `test_emptying_waits_for_workers_that_it_cannot_see_at_first`, `test_emptying_ends_though_the_cluster_is_gone`, and the tear-down in `test_autoscale.py`.

**Cost.** With no cluster, a tear-down takes two minutes.
