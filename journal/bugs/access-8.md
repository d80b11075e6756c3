# access-8: one caller could choose the rows of another's sweep

Found by the models that searched 0.2.0 for bugs.

Staged rows are named by the key and the row set, and a page that was there already was kept without comparing. Whoever staged
first under a predictable key decided what a later sweep ran, in any queue.

A partition now compares, and `StageRows` gets 409 if a page differs. Naming rows by the token was rejected, as a repeat after a
rotation or a restore would not find them. See `SweepTest.rowsThatDifferFromThoseStagedUnderTheirKeyAreRefused`.

It costs the entry format 4, and a read for each page that is staged twice. Whoever guesses a key can still use it up, as with any
submission.
