# Each machine counted as a kind of its own

Found by a model that read the code.

**How it showed.** Among 250 machines of a group, the autoscaler was told of 200 equal kinds, and not of the one large machine. It would rent nothing for jobs that fit only that kind. The dispatcher's list of 128 kinds overflowed in the same way.

**Cause.** Both took a worker's hello without its name for its kind. The hello had since gained a random number.

**Fix.** `Pull.kind` is the one definition.

**Test.** `MachineGroupsTest.aRareKindShowsAmongManyLikeMachines`.
