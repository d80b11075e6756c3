# A secret that a Python call took out of its environment was stored in its answer

shellfish-3, found by a model that tested the fixes to other tools.

**Cause.** The runner read the secrets' values only after the call, which had used `os.environ.pop`.

**Fix.** It reads them first.

**Test.** The test of secrets in `test_executor.py`.

**Cost.** None.
