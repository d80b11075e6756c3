# A Python upload that the store never joined was sent again for ever

Found by a model that tested the clients (clients-10).

**How it showed.** It went on past `give_up_after_s`.

**Cause.** Each part that was sent again counted as progress.

**Fix.** Only a part's first arrival does, as in Java.

**Tests.** `test_store.py`: `test_an_upload_that_is_never_joined_gives_up`.
