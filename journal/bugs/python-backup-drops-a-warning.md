# Python's backup did not say that objects had no pin

callers-20, found by a model that tested the clients and connectors.

A restored cluster was backed up while its original's store was away. The command warned, but `back_up` ignored that field of the reply, so an operator might have unpinned those objects. It now logs the warning, at no cost. The test is `test_backup.py`.
