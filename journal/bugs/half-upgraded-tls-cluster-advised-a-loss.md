# With TLS, a server that was upgraded alone advised `remove --lost`

operator-6. Found by a model that tested the operator's tools.

**How it showed.** Its status named no release, and it accepted `trust`.

**Cause.** Only a call that a server made itself recorded a refusal. With TLS, the called server hangs up before its own greeting has left.

**Fix.** A call that it accepts records the refusal too, if the caller's certificate vouches for the address in its greeting. To send the greeting before hanging up would not help, since the older release is the one that hangs up.

**Cost.** None.

**Test.** `PeerNetworkTest.withTlsACallTellsThatItsCallerIsOfAnotherRelease`.
