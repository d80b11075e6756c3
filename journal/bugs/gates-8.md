# gates-8: `delete` said "nothing was deleted", and then deleted

Found by the models that searched 0.2.0 for bugs.

The first attempt was slow on its way, the second got 409, and both clients took that as the call's answer. The first then
arrived, after the job had ended.

After a refusal a client starts no more attempts, and waits up to 5 s for those that it has sent. One that succeeds gives the
answer. If any stays silent, or an earlier one was lost, the call fails as `UNAVAILABLE` and quotes the refusal. Refusals that
every attempt would get still end the call at once: bad input, a missing right, an unknown job to act on, and a key that was used
for something else.

So that a server which is down causes no doubt, a call's bytes are now kept back until the connection and its handshake are
complete, and Python checks that an idle connection is still open. Keeping them until the server's greeting would also cover a
frozen server without TLS, but costs a round trip on every new connection.

Tests: `OutcomesTest` and `test_outcomes.py`. Cost: after a 503 or a lost answer, a true 401 or 409 is reported as an unknown
outcome, with exit code 3.
