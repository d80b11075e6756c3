# A Python call that started any process was failed for `PYTHONPATH`

Found by the selftest.

**Cause.** Another shipped module had `$PYTHONPATH` in a string, and a process may read any such variable.

**Fix.** Since most programs have that one only to find their modules, it counts only if the process's own arguments name it.

**Test.** `test_a_variable_fails_only_the_calls_that_may_have_read_it`.

**Cost.** A script that the call writes and runs may miss it in silence.
