# A confined job read the admin token if its worker started first

runner-8, found by a model that tested the worker.

**How it showed.** After a reboot the worker came up before the servers on its machine, and `cat CLUSTER/admin.token` printed the token.

**Cause.** The worker looked for running servers once, as it started, and only if an address was loopback.

**Fix.** `cluster init` and each server note the cluster's folder in `~/.squall/clusters`, and the worker reads those notes for each process. It still looks for running servers at its start, whatever the address, since they may be another user's. Looking again on each connection was the first plan. It misses a local server that starts after the worker has reached a remote one.

**What it cannot see.** A root worker whose jobs run as root does not learn of another user's cluster that starts after it. The manual promises nothing against such jobs.

**Cost.** One listing of that folder for each process, and a mount for each of the user's clusters.

**Test.** `test_a_worker_that_starts_before_the_servers_hides_their_folder`.
