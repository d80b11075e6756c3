# The status advised `--lost` for whole servers

Found by the models that searched 0.2.0 for bugs.

When no server had a copy of a partition, the poll named every server as emptied, and `--lost` waives its guard for a server so named.

Such a poll now names nobody and keeps waiting. The status says that all copies are gone, and to bring back a disk or restore a backup. Naming
only the placed servers would not do: a placement moves to whole servers while the holders are away, and with no copy left `--lost` mends nothing.

Test: `OperatorTest.whenAllCopiesOfAPartitionAreGone…`. No cost.
