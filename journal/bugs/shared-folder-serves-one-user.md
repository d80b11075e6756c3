# A shared folder served only the servers' user

Found by a model that tested the store (store-14).

**How it showed.** `submit --input` by another user was denied in a folder of mode 777.

**Cause.** Folders were made by each writer's umask.

**Fix.** What is made there gets the mode and group of the store's folder, without the sticky bit. Root hands on the owner too.

**Tests.** `TransferTest.whatIsWrittenToASharedFolder…`, and Python's `test_store.py`.

**Cost.** Folders that an earlier release made keep their modes.
