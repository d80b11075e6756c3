# Over HTTP/2, a refusal of a large JSON request could arrive as CANCEL

Found by a tester, a model, who sent 5 MB with a bad token by curl.

**How it showed.** Without TLS, 2 of 20 such calls ended with "stream was not closed cleanly: CANCEL" and no 401.

**Cause.** That of [access-12](access-12.md), whose fix covered only gRPC.

**Fix.** The rest of every refused call's request is read away for up to 2 s.

**Test.** `BadCallersTest.aRefusalIsFollowedByNoResetWhileItsRequestArrives`.

**Cost.** As in access-12.

**Left as it is.** A body of over 10 KiB for a path or method that is no call gets 413 and a reset at once, and curl reported the reset in 5 of 20 tries. That limit
(overload.md) is what keeps Armeria from gathering a stranger's body, and Armeria enforces it below any route. Such a request can never succeed, and saves nothing.
`BadCallersTest.norIsThatOfALargeRequestToAWrongPath` is expected to fail. The server sends the reset each time, just after its answer; which of them a client reports is a race.
