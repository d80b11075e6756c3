# A confined job read the data of a server on its machine

upkeep-3, found by a model that tested the operator's tools.

**How it showed.** A server and a worker ran as one user. A job read the server's `--data`. It could as well read a server's folder that had been moved, as the manual says, with the cluster's secret.

**Cause.** Only folders with a `cluster.toml` were noted and hidden.

**Fix.** A server notes its settings, key, folder and data, wherever they lie. `SecretFolders` alone says what of a folder is Squall's, and hides it whole only if it holds nothing else.

**Test.** `test_a_server_that_was_moved_and_has_its_data_elsewhere_is_hidden`.

**Cost.** Up to two more listings and mounts for each server, as each process starts.
