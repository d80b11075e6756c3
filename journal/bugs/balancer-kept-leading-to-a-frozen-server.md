# A command gave up behind a load balancer that kept leading to a frozen server

Found by `test_commands_get_past_a_frozen_server_behind_a_load_balancer`, which failed in CI, and then in 2 runs of 16.

**Cause,** from reading. Until a server had greeted it, a client held only two connections to its one URL, and replaced each only after a timeout. So it had few tries in its 10 s, and each met the frozen server one time in three.

**Fix.** While a call has no server left to try, and none has greeted, the client dials that URL once more each second, up to six times. It closes none of them until one has greeted.

**Cost.** A server that is slow to greet can get six more handshakes from each new client that has only its URL.

**Test.** That one, unchanged.
