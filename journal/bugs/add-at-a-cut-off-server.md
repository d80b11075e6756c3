# `cluster add` admitted nobody when it asked a server that was cut off

Found by a tester, a model, who tried the fix of operator-7 under a cut.

**How it showed.** The command exited with 0, the new server was never admitted, and the cluster was "healthy" without it.

**Cause.** It sent no `AddServer` for a server that the status listed, and any server gives the status from its own copy of the directory. By reading, `remove --wait` trusted such a copy too.

**Fix.** It always sends `AddServer`, and for a listed server takes the directory's refusal as its confirmation. With no answer it keeps the folder, which a server with a lost disk needs, and exits with 3.
`remove --wait` believed only a server that heard some leader, which [was not enough](t4-operator-3.md).

**Test.** `test_a_cut_off_server_does_not_vouch_that_a_lost_one_is_listed` in `faults/`.

**Cost.** With no majority, writing a listed server's folder again takes 10 s and exits with 3.
