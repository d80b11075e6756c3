# A Python call's answer gave its secret to every reader

callers-1, found by a model that tested the clients and connectors.

**How it showed.** A call with `secrets=` raised a `CalledProcessError` whose command held the value. A read-only token found it in the result's data, and the submitter's traceback printed it.

**Cause.** The runner pickles and encodes an answer, so the worker's mask could not see the value.

**Fix.** An answer whose pickle holds a secret is withheld. The future raises an error that names the secret, or for an exception a `JobError` with the masked traceback.

**A wrong first fix** masked each string as it was pickled. A model that tested it found that the secret `test` renamed the field of `Run(tests_failed=3)`, which then arrived as 0 (answers-1). It also missed a secret whose last newline the call had stripped (answers-2).

**Test.** `test_executor.py`: `test_no_answer_holds_a_secret`.

**Cost.** If a secret is a common word, calls whose answers have that word fail.
