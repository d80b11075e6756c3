# The commands of the worker's archive failed

Found by `tools/test-release.sh`, which is also its test. No release had it.

The command's notes of a cluster's position are read with the servers' classes, and the small archive lacked those. So each of its commands that called a cluster ended in `NoClassDefFoundError`. The archive now has both jars, which cost 2.7 MB.
