# Dismissed: cursors after a whole partition is lost

A lead of a tester, a model.

A tester, a model, suspected by reading that servers would refuse each other's cursors after `remove --lost` of a partition's every copy, since each keeps a partition's origin for good.

An origin changes only if a partition starts again from nothing while the servers run. `LossGuard` refuses to declare the last copy lost. From a copy that is left,
or from a backup, the partition goes on in a new branch, which inherits the origin (`Branches.descend`). This was settled by reading, and nothing was changed.
