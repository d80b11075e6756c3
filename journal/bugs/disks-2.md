Found by the models that searched 0.2.0 for bugs.

When `stat` failed on the newest log file, a single server started without it, answered 404 for accepted jobs, and later wrote over it.

`Files.isRegularFile` and `Files.exists` answer false to any error. `FileDisk.examine` now passes over only a file that certainly does not
exist, and the listing of files, the listing of stores and the store's opening all use it. Any other error refuses the start, with the
file's name.

Test: `RealContractTest.aFileThatCannotBeExaminedIsNotTakenAsAbsent`, in which a link to itself makes `stat` fail.

Cost: a stray name in the data folder that cannot be examined stops the start until it is removed.
