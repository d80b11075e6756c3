# A new cluster's folders, copied over an old one's, started as the old cluster

Found by a tester, a model, who followed the cure for a stolen folder on the same machines.

**How it showed.** The old jobs and the old admin token were served under the new cluster's name.

**Cause.** Only the file `identity` names the cluster, and the copy replaced it.

**Fix.** A founder's identity is rewritten before anything is appended, so one that lies beside a log with records is refused with exit code 2, before the store is touched.

**Test.** `test_a_new_clusters_folder_is_refused_on_top_of_an_old_ones` in `faults/`.

**Cost.** None.
