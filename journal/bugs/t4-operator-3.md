# t4-operator-3: `remove --wait` said that a server had left while it still voted

Found by a tester, a model, who cut two of five servers off, added and removed a sixth, and paused the server that the command was asking.

**How it showed.** The command moved to a server that had never heard of the sixth, and said "Stop it, and delete its folder".

**Cause.** It took a server's own copy of the list as current if that server heard any partition's leader. A minority may. Asking for a leader of every partition would fail in the same way with few partitions.

**Fix.** `GetCluster` takes `leaving`, a server's name. A server that does not list it first reads the directory through its leader, or answers 503. Only the removed server itself needs no majority to say that it has left.

**Tests.** `test_a_cut_off_server_does_not_vouch_that_one_it_never_heard_of_has_left` in `faults/`, and `ClusterRemoveTest`.

**Cost.** One new field. Servers of 0.2.0 ignore it, so with them the command believes whichever answers.
