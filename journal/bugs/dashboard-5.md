# A running job on a hung worker seemed to have no output

Found by the models that searched 0.2.0 for bugs.

**How it showed.** The page said "None.", and `squall logs` that it "has no output".

**Cause.** Neither looked at `live`, which the server leaves out when the worker does not answer.

**Fix.** Both say that the worker does not answer.

**Test.** "a worker that hangs is not taken for a job with no output", in `tools/web/truth.test.js`.

**Cost.** None.
