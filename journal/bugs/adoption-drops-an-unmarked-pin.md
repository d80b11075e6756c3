# An adoption dropped pins that had no mark in the store

Found by a model that tested backups and restores. No release had it.

**How it showed.** After `store adopt`, a delete took outputs that a pinned backup named. That backup was taken while the store was away, or by a restored cluster under 0.4.0, which marks nothing in its original's folder.

**Cause.** An adopted place kept only the pins whose marks lay in it.

**Fix.** Each adopted place gets every pin that is known: those marked in any of them, the adopter's own, and those of the backups that it came from, which its setting now notes.

**Not chosen.** To take over all the pins that a backup lists would bring back up to 10,000 that have been let go since. A backup that left no mark, and that the adopter did not come from, is covered for as long as any pin stays.

**Test.** `AdoptionTest.soDoesOneThatLeftNoMarkInTheStore`.

**Cost.** One more field in the store's setting. A pin may hold an adopted place of which its backup names nothing.
