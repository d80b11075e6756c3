# A revoked token expelled a healthy server

`remove --lost` and `trust` must work without a majority, so they confirmed no token. A server that was cut off before a revocation took both, and its news of the loss spread once the link was back.

| Option | Why not |
|---|---|
| Always demand a server's configuration without a majority | Every script and runbook that follows the manual would fail, on the worst day |
| Let the others reject a loss that a revoked token declared | The cut-off server may have begun a new era by then, and it does nothing for `trust` |
| Refuse to revoke an admin token while a server is away | A leaked token would stay good everywhere |

**The first fix.** A server that heard no majority took these two only from the oldest admin token, or with a hash of the cluster's secret (`--config`). The oldest is the one in the cluster's folder, whose reader can pose as a server anyway.

The majority is that of the directory's voters. At first it was that of the members, which leave out replaced servers. So two of five took a token that the other three had revoked, once two of those had been silent for long.

**What was left.** If that very token was revoked during a cut, the cut-off server took it until it heard. No rule can tell that from an honest repair, so the exception went, and the first option's cost is paid.
The status now prints the commands with `--config`, and the command finds the file of a local cluster by itself. Sparing a cluster with one admin token was rejected: its successor can be made during the cut.

**Test.** `RepairTokensTest`, and `faults/test_joining.py` with a real cut.

**Taken back, and made again** (inherited-36, listed by a model that reviewed the known issues). 0.4.0 spared the oldest token after all, for the sake of runbooks, and so shipped with the hole. Its own manual already said that `--config` is needed with no majority, so the exception is gone for good.

**Cost.** A runbook that gives only the oldest token gets 403, with a message that names `--config`.
