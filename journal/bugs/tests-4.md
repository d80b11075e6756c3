# tests-4: Python's `Client(token="")` became the local admin

Found by the models that searched 0.2.0 for bugs.

An empty token counted as none, so the client took `SQUALL_TOKEN` or the local cluster's. It now raises `ValueError`, as Java
refuses it. Test: `test_an_empty_token_never_becomes_another`.
