# With all servers down, an Executor's program needed five Ctrl-Cs

A lead of a model that tested the clients.

**Cause.** The `with` block twice, and each of two hooks at the program's end, waited anew for the cancels.

**Fix.** A Ctrl-C during that wait ends it for good, once no cancel has gone through for 2 s. The program then prints the command that stops its jobs.

On a crowded machine the test once hung with nothing printed. The likely cause is a signal that came just before the wait, so that now wakes twice a second.

**Test.** `test_a_second_ctrl_c_ends_the_program_in_an_outage`.

**Cost.** None.
