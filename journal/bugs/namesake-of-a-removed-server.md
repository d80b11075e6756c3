# A removed server passed for the one that had its name now

Found by a tester, a model, who removed a dead server, added another under its name at a new address, and then started the old disk.

**How it showed.** The status flapped between healthy and "replicas wait for server a", and advised `cluster trust` for a server that was sound.
Another tester let a lost server return from a cut. It heard nobody, advised `remove --lost` for the two others and accepted it, and they believed it. It then carried on alone, and answered 404 for acknowledged jobs.

**Cause.** Pulses were filed by name alone, so the two servers' overwrote each other. The old one could never learn of its removal, since all that is meant for that name goes to the new address.

**Fix.** A pulse is ignored if it comes from another address than the listed one, and shows an older directory. Comparing addresses alone was rejected: it would shut out a server whose settings spell
its own address in another way. Such a server does get what is sent to the listed address, so its directory is soon current.
The sender is also told where its name is listed now. If its own directory is older than the teller's, and has another address for it, it stops and says why.

**What failed.** At first it did not compare the two directories. A tester, a model, found that a server with an old directory then stopped the *new* holder of the name:
that one's first pulse shows no directory, and it had the current one by the time that the answer came.

**What it missed.** Only pulses were checked. In a test, one message with a later term from the old address unseated a leader.
Other messages now count only from the listed address, or from one whose pulse has passed for that listing.

**Tests.** `NamesakeTest`.

**Cost.** A server with another spelling misses a pulse or two at each change of the directory. A frame gains a field, within peer protocol 6.
A lost server that is still cut off cannot know any of this, under any name, and can still be told to carry on alone.
