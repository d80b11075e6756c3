# Saves wait for as long as the partitions are overwhelmed

inherited-58, and the weakened check inherited-66. Admitted in [the journal](../who-gives-way.md), and shown by a model that tried the known issues. **Open.**

**How it shows.** In a spell of 30 s, a save waited 32 s for its credit, where the manual says 6. A reclaim without notice then loses that much more work.

**Cause.** `Credits` holds saves back while entries are slow, so that renewals get through.

**Left to try.** A floor of credit that lets every job save once a lease. That would still miss 6 s, and needs a run at scale, for which there was no time.

**Tests.** `CreditsTest.noSaveWaitsOverSixSecondsInASpellOfHalfAMinute`, which is expected to fail. `noSaveWaitsOnAServerThatIsOnlyBusy` holds the promise where entries merely queue.
