# Over HTTP/2, a refusal of a large JSON request could arrive as CANCEL

Found by a tester, a model, who sent 5 MB with a bad token by curl.

**How it showed.** Without TLS, 2 of 20 such calls ended with "stream was not closed cleanly: CANCEL" and no 401.

**Cause.** That of [access-12](access-12.md), whose fix covered only gRPC.

**Fix.** The rest of every refused call's request is read away for up to 2 s.

**Test.** `BadCallersTest.aRefusalIsFollowedByNoResetWhileItsRequestArrives`.

**Cost.** As in access-12.

**A wrong path or method.** A body of over 10 KiB still got 413 and a reset at once, and curl reported the reset in 5 of 20 tries: Armeria enforces that limit below its own fallback.
Such requests now have a route, `NoCall`, which answers at once and reads the body away, keeping none of it. One that declares no length gets 404 or 405.
See `BadCallersTest.norIsThatOfALargeRequestToAWrongPath`.

The route for wrong paths at first took HEAD as well, so `curl -I` on a read got 405. A tester, a model, found that. It now leaves HEAD alone: `JsonApiTest.aReadAnswersHeadToo`.

**Pages.** The dashboard, `/healthz` and `/metrics` take no body, and reset one of over 10 KiB. A first fix answered at once and read the body away. It was undone: a body of no declared length then got 200,
after which curl sometimes waited until its own timeout. `Pages` now reads the body first. It serves the page when a small one ends, and answers 413 as soon as one passes 10 KiB.
A request that never ends gets no page, but 503 after a minute. See `BadCallersTest.norIsThatOfALargeRequestToAPage`.
