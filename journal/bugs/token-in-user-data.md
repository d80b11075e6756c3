# A job could reach the worker's token in the cloud's user data

inherited-38. Admitted in the manual, and shown on a mock by a model that tried the known issues. **Open** for a container of root's.

**How it showed.** After anything flushed the firewall, a job read the boot script from the metadata service. A container on the host's network needed no flush.

**Cause.** One rule guarded the token. Any reload of the machine's own firewall begins with `flush ruleset`, and the rule knew only the jobs' own user ID.

**Fix.** The unit starts the worker through `hold-firewall.sh`, which keeps a second copy of the table with the flag `owner`. The kernel passes over such a table in a flush. It ends with its owner, so the plain copy stays too. The second copy also covers the user's subordinate IDs, which a rootless container runs under.

**What stays, and why.** A container that Docker's daemon starts on the host's network is root there, as are the worker and the cloud's agents, which need the service.

| Considered | Why not |
|---|---|
| Match its control group | Each container has a new one beside the agents' own, and nftables has no wildcard for them |
| Admit only the worker's control group | It cuts off the agents for SSH keys, addresses and time, whose names differ by image |
| A short-lived token that the worker trades for its own | A group has one boot script, which must work for as long as the group may grow. Whoever reads it can trade it too |

A job that can start such a container can also mount `/etc/squall/worker.env`, so no guard of the user data would keep the token from it.

**Tests.** `test_user_data`: `test_a_job_cannot_read_it_after_a_flush_of_the_firewall` and `test_a_rootless_container_on_the_hosts_network_cannot_read_it`. `test_a_container_of_root_on_the_hosts_network_cannot_read_it` is expected to fail. All use a mock, and start the worker as the unit does, but without systemd.

**Cost.** Two idle processes on each worker. The unit does not start before Linux 5.13. A saved `nft list ruleset` holds the owned table, and cannot be loaded while the worker runs.

**Checked** by a model that reviewed the checks. What stays stands: a job that may use such a daemon is root on that machine.
