# `rerun --set` passed a build that never ran (runner-7, store-9, inherited-25)

Found by models that tested the runner and the store. The manual had admitted the last form.

**How it showed.** `--set firmware=4.3` passed on 4.2 if that lay in a registry's image, in an input or a file while another was replaced, or was named in an argument.

**Cause.** The check never looked at the image, and ended at the first thing that had changed.

**Fix.** `KeptInputs` goes through all of a job's `Materials`, which also say when two runs are the same test. Each must be replaced, be chosen by a changed column, or be vouched for with `--reuse`.
It also looks for the old value in the command, the variables, the setup and the shipped scripts, outside comments, unless the new value is there too.

That search goes by 200 of the selected rows, and only for values like a version: with a digit, at least three characters, and no number below 1,000. "debug" or "100" is too often in a sound script.
At first it refused the manual's own example, whose script compares the column with 4.2. So tests, comparisons and cases are left out.
What a script fetches or finds on its machine cannot be seen.

**Tests.** `WrongPassesTest`, and `SourceRunsTest.aNewValueNeedsEachInput…`.

**Cost.** A sweep with a general image, or a fixed input beside its build, now needs `--reuse`.
