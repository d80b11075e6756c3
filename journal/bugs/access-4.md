# `cluster init` and `up` overwrote a user's keys and tokens

Found by the models that searched 0.2.0 for bugs.

Only `cluster.toml` and the servers' folders were checked, so a team's `ca.key` or another cluster's `admin.token` in `--dir` was replaced.

`ClusterFolder.found` now refuses, before it writes anything, if any of its own names is taken. The file of `--ca-file` may be the folder's `ca.pem`, and is then left as it is.

Test: `ClusterFolderTest`. Cost: after a first start that was cut short, its files must be moved away by hand.
