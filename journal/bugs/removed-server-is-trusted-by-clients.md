# Clients still trust a removed server's certificate

inherited-43. Admitted in the manual, and shown by a model that tried the known issues. **Open.**

**How it shows.** A mock listens at a removed server's address with its key. A new client that is still given that address sends it the admin's token.

**Cause.** Peers bar a removed server's key, but clients check only that the cluster's authority signed it.

**Left to try.** Send the barred keys, signed, with `Squall-Servers`, which would guard running clients. A new client needs certificates that expire. There was no time for either.

**Test.** `test_escapes`: `test_a_client_gives_no_token_to_a_server_that_was_removed`, which is expected to fail.

**Checked** by a model that reviewed the checks. Nothing has been tried, and nothing shows a fix impossible.
