# A confined job read its worker's next token

inherited-39, shown by a model that reviewed the known issues.

**How it showed.** A job read the token's file in a loop while an operator replaced it by a rename. Five renames were enough.

**Cause.** The kernel drops the mount on a file that is renamed over, and the worker covers the new one only after the event. The draft can be read before the rename, too.

**Fix.** A folder that holds only tokens and `ca.pem` is hidden whole, which no rename undoes.

A worker refuses a token that lies among other things, as in a home or `/tmp`, if its jobs' user could read it.

| Considered | Why not |
|---|---|
| Hide that folder too | Jobs need the other things in it, so sound ones would fail |
| A copy of the folder, of bind mounts, or an overlay | What jobs write there would never reach the machine |

**Cost.** A job can no longer write in a folder that held nothing but the token. A worker with no `--job-user` may need its token moved before it starts.

**Tests.** `ConfinedTest` in `faults/test_worker_tokens.py`.
