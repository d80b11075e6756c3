# The Python client gave up when another cluster had its one address

callers-12, found by a model that tested the clients and connectors.

**How it showed.** The one given server died, and another cluster's took its address. Every call raised "No server can be trusted", though the client knew of two live servers.

**Cause.** It counted untrusted servers against the given ones alone.

**Fix.** It gives that verdict only once every given and every listed server is untrusted.

**Test.** `test_tls.py`: `test_it_goes_on_to_a_listed_server_if_another_cluster_has_the_given_address`.

**Cost.** If the whole cluster was replaced, the error comes after the call's full time.
