# The autoscaler's standby outlives a tear-down

Found by a model that tested the clients and connectors (courier-10). A regression of 0881bbe7.

**How it showed.** An autoscaler with a limit and its own `--hours-file` was stopped, and `--tear-down` was run without that option. The standby counted on, reached its limit, and emptied the next group of that name.

**Cause.** The group went between two of the standby's looks. `Scaler.stand_in` and `empty` take every `CloudError` for an outage, and a tear-down relieves the standby only through the same file.

**Fix.** The standby is given the group's ID, from the script's `id`, and ends once the name has another. To end it on errors would drop the limit in a true outage,
and a mark left by the tear-down would not reach another machine. With a script that has no `id`, the autoscaler warns.

**Test.** `test_a_standby_leaves_a_later_group_of_the_same_name_alone`.
