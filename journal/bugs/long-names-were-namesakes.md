# Cases whose names differed only past 500 characters answered for each other

surge-4. Found by a model that tested large inputs, for which `compare` passed a new failure.

**How it showed.** `frame[abab...-1]` failed. A rerun left it out, passed two others with the same first 500 characters, and passed.

**Cause.** Names were cut at 500 characters. That made them namesakes, which go by their order.

**Fix.** A cut name ends with a digest of the whole. A first plan put the digest in the case's places, to keep the names of 0.4.0. But saves and comparisons would each have needed it too. `OldNames` reads what 0.4.0 recorded.

**Tests.** `EarlierFailuresTest.casesWhoseLongNamesDifferOnlyAtTheEndAreToldApart`, and the one after it.

**Cost.** 16 bytes for such a name. One whose end changes with each run is now a new case each time, as a short one is.
