# "1 failed, 137 passed" erased a failure

Found by the models that searched 0.2.0 for bugs.

If the kernel had killed any process for memory meanwhile, a failure whose last words held the number 137 was put down to the machine.

The number now counts only as an exit code, as in "exit code 137" or "Error 137". "Killed 12" and "signal 95" no longer match either.
Shown by `HealthTest`. Cost: a wrapper that prints a bare 137 and exits with another code gets a failure.
