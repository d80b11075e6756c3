# gRPC refusals of large requests arrived as CANCELLED

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A call that was refused while its request still arrived got its status and then a reset with CANCEL. gRPC's C core often reported the reset.

**Cause.** Armeria resets a stream whose request is open once its response is complete.

**Fix.** The rest of a refused request is read away for up to 2 s, by when a client has seen the status and ended the stream. Armeria offers no way to reset with NO_ERROR.

**Test.** `BadCallersTest.aRefusalIsFollowedByNoResetWhileItsRequestArrives`.

**Cost.** A client that neither ends its request nor resets it keeps that call's charge for 2 s more.
