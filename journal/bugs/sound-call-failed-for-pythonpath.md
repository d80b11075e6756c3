# A Python call that started any process was failed for `PYTHONPATH`

Found by the selftest.

**Cause.** Another shipped module had `$PYTHONPATH` in a string, and a process may read any such variable.

**Fix.** Since most programs have that one only to find their modules, it counts only if a process or its script names it or Python.

**Test.** `test_a_variable_fails_only_the_calls_that_may_have_read_it`.
