# `sys.exit()` in a callback hung the Python client

Found by a tester, a model, whose `submit_async` callback called `sys.exit`. 29 of 50 futures never ended, and `close()` never returned.

A future catches only `Exception`, so the sender's thread died with its batch, and still counted as a sender. It now logs what a callback raises, and goes on.

Test: `test_a_callback_that_exits_stops_no_other_job`. Cost: none. Later callbacks of that same future are still not run, as with any `Future`.
