# TERM ended a starting server with exit code 143

surge-7, found by a model that recorded a cluster under load.

**How it showed.** A server that was still opening its data, or a spare that waited, exited with 143 on TERM, where 0 is promised.

**Cause.** The hook that stops a server was added only once it listened.

**Fix.** It is added when the command begins, and removed if that fails. A TERM in the moment before that, while Java itself starts, still gives 143.

**Tests.** `test_term_ends_a_server_with_0_though_it_has_yet_to_start`. `test_so_it_does_while_java_starts` is expected to fail.
