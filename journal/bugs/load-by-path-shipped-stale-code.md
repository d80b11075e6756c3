# A module that was loaded by its path was shipped as it had been earlier

A lead of a model that tested the clients.

**How it showed.** A script called `find_spec`, changed the file, and loaded it by its path. Its calls ran the first version.

**Cause.** Sources were read at each search, and a load by path has none.

**Fix.** A source is also read when its module is made, and kept with that module's spec.

**Test.** `test_a_module_that_is_loaded_by_its_path_is_shipped_as_it_was_then`.

**Cost.** One more read of each of the program's own modules.
