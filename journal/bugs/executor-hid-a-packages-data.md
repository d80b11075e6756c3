# An Executor's call found none of its package's data files

Found by a model that tested the callers (callers-4).

**How it showed.** A function that lists test vectors beside its code found one failure in the program, and none as a call.

**Cause.** Only `.py` files were shipped, and they ran from a zip, where every glob is empty. The zip also hid the package on a shared disk.

**Fix.** All of a package's files but hidden ones are shipped, and unpacked beside the job's folder. Past 1 MiB zipped the executor refuses, and names
the largest. A script or module in no package has no bounds to ship by, so its `__file__` leads to its own folder if the worker has that.
A script often puts that folder first in `sys.path`, so the shipped code is now found before any path is searched.

**Test.** `test_a_call_finds_the_files_beside_its_code`, `test_a_package_with_too_much_data_is_refused_by_its_largest_files`.

**Cost.** Each job unpacks the archive. A package with over 1 MiB of data, which ran without it, is refused. On a worker that lacks a script's folder,
a glob beside that script is still empty.
