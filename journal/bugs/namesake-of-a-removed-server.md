# A removed server passed for the one that had its name now

Found by a tester, a model, who removed a dead server, added another under its name at a new address, and then started the old disk.

**How it showed.** The status flapped between healthy and "replicas wait for server a", and advised `cluster trust` for a server that was sound.

**Cause.** Pulses were filed by name alone, so the two servers' overwrote each other. The old one could never learn of its removal, since all that is meant for that name goes to the new address.

**Fix.** A pulse is ignored if it comes from another address than the listed one, and shows an older directory. Comparing addresses alone was rejected: it would shut out a server whose settings spell
its own address in another way. Such a server does get what is sent to the listed address, so its directory is soon current.

**Test.** `MembershipTest.aRemovedServerDoesNotPassForTheOneThatHasItsNameNow`, for a removal with and without `--lost`.

**Cost.** A server with another spelling misses a pulse or two at each change of the directory. The old server is not told: it runs on, reaches nobody, and serves nothing.
