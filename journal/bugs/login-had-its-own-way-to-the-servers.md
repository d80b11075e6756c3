# A login was renewed only at the named servers, once each, and under other rules of trust

Found by models that tested the clients, the rights and the callers (clients-4, rights-9, clients-7, rights-10, rights-11, clients-12, callers-6).

**How it showed.** `wait` never ended once the named server was gone. A frozen server cost a renewal 40 s, or failed it. Eight seconds with no provider
ended a call. Nobody could sign in through a balancer, and Python did not trust a server in a new network.

**Cause.** Renewals had a loop of their own over the given URLs. And a login has no pin, so host names were checked, which calls with a pinned token never do.

**Fix.** In both clients a renewal is a step of the call. It goes to the server that has just refused the token, and a passing failure counts as that
server's 503. The servers in the login's file are spares from the start, and a spare that refuses the token may be used. A CA file that holds only a
cluster's own authority is trusted as a pin is.

**Test.** `test_login.py`, `test_the_clusters_own_ca_file_holds_as_a_pin_does`, `TlsTest.aClustersOwnCaFileHoldsUnderAnyHostName`, and in `SignInTest`
`aLoginIsRenewedAndEndedAtAListedServerOnceTheNamedOneIsGone` and `aCallOutlastsManyFailedRenewals`.

**Cost.** Without TLS, or with a company's authority, a stranger that has taken over a listed server's address may be sent the ticket, as it is sent the token.
With a company's authority Java renews by name, so at the first address of a name that has several. `login` and `logout` still try servers in turn.
