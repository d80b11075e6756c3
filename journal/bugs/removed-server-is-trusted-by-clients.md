# Clients still trust a removed server's certificate

inherited-43. Admitted in the manual, and shown by a model that tried the known issues. **Open.**

**How it shows.** A mock listens at a removed server's address with its key. A new client that is still given that address sends it the admin's token.

**Cause.** Peers bar a removed server's key, but clients check only that the cluster's authority signed it.

**What cannot mend it.** Such a client has a token from before the removal, and hears from no other server. All that it sees is as it was a moment before the removal, when it had to send its token. So no list of barred keys helps it, and certificates that expire only shorten the time, at the price of a cluster that cannot start after a long stop.

**Test.** `test_escapes`: `test_a_client_gives_no_token_to_a_server_that_was_removed`, which is expected to fail.

**Why no fix is possible for today's tokens.** A model that reviewed the checks asked for connections that are signed, in place of a secret that is sent. A second reader went through that:

1. A client with one address must be served through it, so it cannot ask a second server first.
2. The mock can say all that the server could before its removal. So it gets whatever that server would have got.
3. That has to be the secret. Servers keep only its SHA-256, and so does a dead server's folder. A proof that is made from that hash could be made by the thief too.

A new kind of token, with a key pair, would escape the third step. But the interface promises bearer tokens, which are all that `curl` and Prometheus send, and Python's library cannot sign. The mock would still read that client's submissions, and answer them falsely.

**Not chosen.** A server could delete its key as it leaves. That would pass this test, but not mend the bug: a dead server cannot, nor can one under the shipped unit, whose `/etc` is read-only.
Barred keys in `Squall-Servers` would guard only a client that has heard from another server since the removal.

**Looked at again** as K19. The test, which had come to assert the fault, is an expected failure again. One part can be mended, and has not been tried: a client that runs for long, such as a worker,
keeps up to 16 servers of earlier lists as spares, and greets them with its token. It would need the barred keys with each list, and a check of them in both clients' handshakes.
