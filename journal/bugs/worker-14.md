# A freeze counted against a sliced job's timeout

Found by the models that searched 0.2.0 for bugs.

The time that a slice had used came from the real clock, while the time limit itself runs on one that stands still in a freeze.

The runner now says how long the command had run, on that second clock, at its last save. Shown by `faults/test_worker_saves.py`.
It costs nothing.
