# `curl --http2` hung with a body over 1 MB

Found by a tester, a model, on a cluster without TLS. For such a body curl sends `Expect: 100-continue` beside its offer to upgrade. Armeria answered 101 and then 100,
where RFC 9110 (7.8) demands the other order, and each side waited for the other. The same happened with 100 bytes and that header.

The server now declines the upgrade of such a request, and serves it over HTTP/1.1.

Test: `JsonApiTest.anOfferToUpgradeDoesNotHideTheCallForTheBody`. Cost: none.
