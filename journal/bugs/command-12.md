# command-12: Python's `call()` made a job twice

Found by the models that searched 0.2.0 for bugs.

It sent a second copy after a second of silence, whether or not the body had a key. Every call that takes a key now gets one if it
has none, and a pull is not sent twice while the first may be waiting.

Test: `test_every_change_is_repeated_under_one_key`. It costs nothing.
