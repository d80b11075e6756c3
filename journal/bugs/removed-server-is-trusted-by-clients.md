# Clients still trust a removed server's certificate

inherited-43. Admitted in the manual, and shown by a model that tried the known issues. **Open.**

**How it shows.** A mock listens at a removed server's address with its key. A new client that is still given that address sends it the admin's token.

**Cause.** Peers bar a removed server's key, but clients check only that the cluster's authority signed it.

**What cannot mend it.** Such a client has a token from before the removal, and hears from no other server. All that it sees is as it was a moment before the removal, when it had to send its token. So no list of barred keys helps it, and certificates that expire only shorten the time, at the price of a cluster that cannot start after a long stop.

**Left to try.** Never send the secret: derive a key pair from each token, and sign each connection with it. That changes every client, the stored tokens and what `curl` must send, and a client could then no longer speak to servers of 0.4.0. Short of that, barred keys in `Squall-Servers` would guard running clients. Neither has been built.

**Test.** `test_escapes`: `test_a_client_gives_no_token_to_a_server_that_was_removed`, which is expected to fail.

**Checked** by a model that reviewed the checks. Nothing has been tried, and nothing shows a fix impossible.

**What would remain.** Signed connections could guard Squall's own clients. `curl`, Prometheus and the clients of 0.4.0 send the token itself after a handshake that is the same as before the removal, so no change here can guard them.
