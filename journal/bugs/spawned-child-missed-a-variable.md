# A spawned child of a Python call missed a variable in silence

A lead of a model that tested the clients.

**How it showed.** With `FW=new` set for the script, a call's `multiprocessing` child read the default, and the call passed.

**Cause.** The runner watches look-ups by changing `os.environ`'s class, which only a forked child inherits.

**Fix.** The watcher travels with what `multiprocessing` sends a new child, and all share their flags through a file. A look-up in the text of a `python -c` counts like `$NAME` in a shell's.

**What failed.** At first a child numbered only the variables that it lacked, so its flags were not its parent's (shellfish-10).

**Test.** `test_no_variable_is_missed_in_silence_by_a_spawned_child`.

**Cost.** A call that may miss a variable imports `multiprocessing`. Other programs that a call starts are not watched.
