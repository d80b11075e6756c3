# Scripts in an input, or behind a glob, were not checked

callers-3, -9 and -14. Found by a model that tested the clients and connectors.

**How it showed.** A helper took the default of a variable that was set at the desk, and the job passed. So did a failing script with Windows line ends that came by `--input`.

**Cause.** The checks read only shipped files and plain paths. Any unindented assignment was taken to reach every helper.

**Fix.** `Helpers` follows globs, `PATH` and the files of local inputs, for every submission and rerun. A helper has only what was exported outside a branch, before the line that leads to it.

**Test.** `SbatchTest`.

**Cost.** A script that is only named may be refused, so `--input-as-is` passes an input unchecked. The clients do not read inputs' scripts.
