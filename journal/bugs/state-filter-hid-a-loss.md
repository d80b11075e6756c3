# After a loss, `--state failed` showed a clean sweep

clients-13. Found by a model that tested the clients.

**How it showed.** A restored backup lacked a failed rerun. `results --with-reruns --state failed` listed nothing and exited with 0, at the cluster and from an export.

**Cause.** Only a count that would pass is refused after a loss, and one with a filter on state never passes.

**Fix.** The command checks with that filter taken off, for both sources.

**Cost.** One more count for such a command.

**Test.** `OlderExportsTest.aFilterOnStateHidesNoLoss`.
