# Both guards of `remove --lost` lapsed

Found by the models that searched 0.2.0 for bugs.

The guard for an only copy read the placement, which moves on after 90 s. The guard for a running server read only the asked server's own links.
And a lost server that ran deleted its copies.

`LossGuard` now refuses unless another server has itself reported a copy of each partition that the lost one may hold. A server counts as running
if it is heard even one way, or reached by a peer that is heard; the status then points at the network and does not advise `--lost`. A lost server keeps its copies.

Tests: `OperatorTest.theOnlyCopyCannotBeDeclaredLost…`, `aServerThatAPeerReaches…` and `aLostServerThatRunsKeepsItsCopies`.

Cost: while no holder of some partition has been heard since the asked server started, it refuses `--lost` for every server that it has not heard. Starting one holder ends that.
