# A server did not start where its machine's name did not resolve

Found by a tester, a model. It was in 0.2.0.

**How it showed.** A server at any address but loopback exited with 2 at every start, with "Temporary failure in name resolution", though its cluster used only addresses.

**Cause.** At its start a server connects to its own listening socket. That is on 0.0.0.0, for which Java looks up the machine's own name. All tests listened on loopback.

**Fix.** It connects to loopback when it listens on every address.

**Test.** `test_a_server_on_every_address_starts…` in `faults/test_hosts.py`, which failed. The fix costs nothing.
