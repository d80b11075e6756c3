# Java's delete by age took everything on servers of 0.3.0

Found by a model that checked the manual's caveats against the promises (inherited-63).

**How it showed.** Those servers ignore the age, and only the command checked their level.

**Cause.** The check was in the command, and not in the client.

**Fix.** The client refuses any request with a field that its servers would ignore to its harm. The other half of this entry, that a worker of 0.3.0 fails a save of over 1 MiB, is that release's own limit.

**Test.** `OutcomesTest.noDeleteGoesToServersThatWouldIgnoreItsAge`.

**Cost.** One more call, the first time.
