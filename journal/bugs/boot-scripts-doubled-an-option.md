# The boot scripts gave an option twice

zoner-11. Found by a model that tested `deploy/` on mocks.

**How it showed.** With `boot-worker.sh --work-dir DIR`, no machine got a worker.

**Cause.** The unit had that option already.

**Fix.** The script takes the unit's away. `--job-user` and a server's `--data` are refused by name, since the firewall and the unit depend on them.

That model also read that the server's unit had `ProtectSystem=strict`, under which no folder store can be written. It is now `full`. That has no test, and has not been run under systemd.

**Tests.** `test_boot_worker_gives_the_unit_one_work_folder`, and the one after it.

**Cost.** The server's user may write wherever its rights allow, outside `/usr`, `/boot`, `/etc` and homes.
