# Behind a balancer, a Python client distrusted a spare

Found by a model that tested the clients (clients-2).

**How it showed.** Each connection that reached a spare with a widened authority raised `DeniedError`.

**Cause.** A URL kept the first certificate of the authority that it saw, with that one's limits on names.

**Fix.** The client keeps each certificate of its pinned authority, and tries them and a fresh one, up to 12 times. A URL that has been trusted before is then only unavailable.

**Test.** `test_one_url_may_lead_to_servers_that_were_added_under_any_names`.

**Cost.** More handshakes, after one has failed.
