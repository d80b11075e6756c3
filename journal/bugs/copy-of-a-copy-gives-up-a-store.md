# `store set --only` gave up a store whose copy was never finished

admin-3, found by a model that tested the operator's tools.

**How it showed.** A was copied to B, a build ended, and B was set. Later B was given up for C, by all three steps. That gave up A too, so the build's output was missing, and a job that read it failed.

**Cause.** A place's marker in C stood for a copy of every location of that place, though it had come by way of B.

**Fix.** A place records the location of which its present one is a copy, and the marker stands only for that. `store set` leaves a note in each location that a place has left (`Departures`).
Any older location counts as copied only if its note has arrived. The note's name has the store's last return in it, so one from an earlier stay shows nothing.

**Not chosen.** The tester would have asked for the note from every store, which also catches a skipped second copy. But a store that was renamed, or copied while idle, can then not be given up in one step,
and one that is gone can never get its note. So `--only` is still the admin's word that the last copy is whole.
Taking the last of `earlier` for the source needs no field, but a repeated `--only` would then give up A.

**Tests.** The first four of `MovesTest`.

**Cost.** One small object in each store that was left. `store set` waits up to 5 s more for an earlier store that is silent. A cluster that is two moves from a store must run `store set`, copy that store again, and only then give it up.
