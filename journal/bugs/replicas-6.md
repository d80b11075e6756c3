Found by the models that searched 0.2.0 for bugs.

A flipped bit in a single server's `identity` made it write an empty one over it. The tokens were only there, so every call got 503.

A founder now also puts the directory in the directory group's state, from which a lost `identity` is made again. The bad file is set aside.
A server that has no peers in its settings, and whose directory group holds no directory, as one that an earlier release founded may not,
refuses to start and leaves the file alone.

Tests: `DamageTest.theSettingsOfASingleServerOutliveItsIdentityFile` and `anIdentityFileThatIsTheOnlyCopyOfTheSettingsIsNotReplaced`.

Cost: none in format. Entries apply as before, since the first change used to adopt this same directory from its sender.
