# A Python call's answer gave its secret to every reader

callers-1, found by a model that tested the clients and connectors.

**How it showed.** A call with `secrets=` raised a `CalledProcessError` whose command held the value. A read-only token found it in the result's data, and the submitter's traceback printed it.

**Cause.** The runner pickles and encodes an answer, so the worker's mask could not see the value.

**Fix.** The runner masks every string and bytes object as it is pickled. Masking the finished pickle was rejected: a short secret could match a number's bytes, and change the answer.

**Test.** `test_executor.py`: `test_no_answer_holds_a_secret`.

**Cost.** With secrets, pickling calls back into Python for each object.
