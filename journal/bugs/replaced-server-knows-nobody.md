# A replaced server that knows no live peer never becomes a spare

inherited-47. Found by a tester, a model, who had spares replace all three servers, and then started the first again with `--join`.

**How it shows.** It logs that it listens, and then nothing. It is no member and no spare, though its `--join` URLs answer. Nothing is lost.
Once a later server of its time returned, which knew a present one, it learnt of its replacement and became a spare.

**Cause.** A folder that has joined asks only the peers in its own directory, and the cluster does not call servers that have left.

**Fix.** While it hears no peer, it asks at its `--join` URLs whether its place was taken. Only a server of the same cluster, with a later directory than its own, says yes. It needs its token for that, as it would to join again.

**Test.** `test_joining`: `test_a_replaced_server_whose_peers_are_all_gone_is_the_next_spare`, and `test_a_joined_server_that_is_only_cut_off_keeps_its_data`.

**Cost.** A call a second from a joined server that is cut off.
