# An executor slept through a second Ctrl-C

Found by the selftest, in which `test_a_second_ctrl_c_ends_the_program_in_an_outage` hung now and then.

**Cause.** Python does not act on a signal that comes just as the main thread begins to wait, until that wait ends. This was a guess at first. A loop of the same steps without Squall, on a busy machine, then slept through 30 of 1,501 signals, each time until the wait's timeout.

**Fix.** `shutdown` waits half a second at a time.
