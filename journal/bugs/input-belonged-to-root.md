# Under `--job-user`, git refused a checkout that came as an input

user-6. Found by a model that tried a release as an engineer would.

**How it showed.** `git ls-files` failed with "dubious ownership", so a check of the files that it listed passed on a broken script.

**Cause.** The cached copy belonged to the worker.

**Fix.** It belongs to the jobs' user. It lies in a folder that only the worker may enter, so a confined job reaches it only through a read-only mount. An unconfined job gets a copy that no other job uses.

**Cost.** Two calls for each file of a new copy.

**Test.** `test_an_input_belongs_to_the_jobs_user_who_cannot_change_it`.
