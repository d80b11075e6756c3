# The autoscaler's standby outlives a tear-down

Open. Found by a model that tested the clients and connectors (courier-10). A regression of 0881bbe7.

**How it showed.** An autoscaler with a limit and its own `--hours-file` was stopped, and `--tear-down` was run without that option. The standby counted on, reached its limit, and emptied the next group of that name.

**Cause.** The group went between two of the standby's looks. `Scaler.stand_in` and `empty` take every `CloudError` for an outage, and a tear-down relieves the standby only through the same file.

**Why it is open.** Time ran out, and no fix was tried. To end the standby on errors would drop the limit in a true outage. A tear-down could leave a mark for it, which must tell apart two clusters' groups of one name.

**Test.** `test_a_tear_down_ends_a_standby_that_has_another_file`, expected to fail.
