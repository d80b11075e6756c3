# One failing cloud keeps the autoscaler from starting, and from tearing down the others

field-10. Found by a model that tested the autoscaler.

**How it showed.** The spot cloud's calls failed, and the autoscaler was restarted. It exited at once. Two idle fallback machines ran on, also after `--tear-down`.

**Cause.** `scale` in `autoscale.py` takes any failure of any group at the start for a mistake.

**Fix.** **Open,** and not tried. It should refuse only a group that has never answered. `--tear-down` should empty what it can, and then fail.

**Test.** `test_a_tear_down_empties_the_other_groups_though_one_cloud_fails`, which is expected to fail. No test shows the restart.
