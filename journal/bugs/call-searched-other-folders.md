# A Python call used other tools and modules than its program

courier-1, -3 and -4. Found by a model that tested the clients and connectors. All came with the fix that passed search paths on.

**How it showed.** A call ran an old tool from the last folder of its program's `PATH`, and passed. An import or `ctypes.CDLL` inside a call took the machine's default, in spite of `PYTHONPATH` or `LD_LIBRARY_PATH`. Starting `cat` on 5,000 files took 33 s.

**Cause.** Every folder that the worker lacked went first. Those two variables were set after the interpreter and the loader had read them. The check of a process read its whole command again for each file, and tried each word in each folder.

**Fix.** The program's order is kept, and a folder that only the worker has stays before all that follow it there. At first it stayed only before the next, and so could fall behind `/usr/bin`, as a model that tested the fix found (prover-1). The runner starts again if either variable changes. The command is read once, and many folders are listed.

**Tests.** `test_a_workers_first_folder_stays_before_all_that_followed_it`, `test_a_call_finds_the_modules_and_tools_that_its_program_would` and `test_many_files_are_not_each_looked_for_in_many_folders`.

**Cost.** A call whose program adds to one of those two variables starts its interpreter twice. The check still reads the start of each file that a command names.

**Later.** A worker's own folders [now follow all of the program's](executor-drops-search-paths.md).
