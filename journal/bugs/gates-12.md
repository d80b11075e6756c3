# gates-12: a cursor of another cluster or sweep hid results

Found by the models that searched 0.2.0 for bugs.

A cursor held only positions, so `--follow --cursor-file` with last week's file exited 0 and printed nothing.

A cursor now begins with a hash of its selector and the origin of its cluster, and `Follow` refuses another's with 400. The origin
is the seed of a partition's first branch, which later branches and so restored clusters inherit. Cursors of earlier releases name
neither, and are taken as before. See the last three tests of `FollowTest`.

A program that kept one cursor while it changed its filter is now refused, and must start with none. For a cluster that is
upgraded, the origin is the branch that it was in, so a restore of a backup from before both that branch and the upgrade refuses
its new cursors too.
