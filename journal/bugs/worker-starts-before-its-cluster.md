# A confined job read the admin token if its worker started first

runner-8, found by a model that tested the worker.

**How it showed.** After a reboot the worker came up before the servers on its machine, and `cat CLUSTER/admin.token` printed the token.

**Cause.** The worker looked for running servers once, as it started, and only if an address was loopback.

**Fix.** `cluster init` and each server note the cluster's folder in `~/.squall/clusters`, and the worker reads those notes for each process. It still looks for running servers at its start, whatever the address, since they may be another user's. Looking again on each connection was the first plan. It misses a local server that starts after the worker has reached a remote one.

**What it cannot see.** A root worker whose jobs run as root does not learn of another user's cluster that starts after it. The manual promises nothing against such jobs.

**Cost.** One listing of that folder for each process, and a mount for each of the user's clusters.

**Test.** `test_a_worker_that_starts_before_the_servers_hides_their_folder`.

**The first fix passed a suite falsely** (store-fixes-4, found by a model that tried to break it). After `cluster init --dir .` in a project, for a cluster that never ran there, jobs found the whole project empty, and a suite that globs its tests passed. Of such a folder only the cluster's own files are now hidden. `test_a_cluster_that_is_made_in_a_project_hides_only_its_own_files` shows it.

**A job that was already running** read a cluster that was made later (store-fixes-5, by the same model). Twice a second, `Covers` now hides in running jobs whatever has come. `cluster init`, `up` and a server note an empty folder,
and write there only once `/proc` shows that no job sees it. That costs them half a second beside running jobs. `test_a_running_job_reads_no_cluster_that_is_made_later` shows it.

**A stalled worker's job** still read it, as they went on after five seconds with a warning. They now enter that job's namespaces and cover the folder themselves, which the same user or root may: `test_nor_does_the_job_of_a_stalled_worker`. To refuse would let one process that has outlived its job keep a spare from healing the cluster.

**In a folder with other things,** a file can be covered only once it is there. So `cluster init` and `up` refuse such a folder while a job sees it: `test_no_cluster_is_made_among_other_files_while_a_job_could_read_it`.

**Open.** A server with such a `--data` has no user at hand, and only warns. `store set` cannot reach a stalled worker's machine, and does not wait for it: `test_a_stalled_workers_job_reads_no_store_that_is_set_later`.
