# A JSON result with no exit code was a pass

Found by a model that checked the manual's caveats against the promises (inherited-22).

**How it showed.** `{"epoch": 1, "output": "the test was killed"}` got 200, and the job succeeded.

**Cause.** Once parsed, an absent code is 0. Only `null` was refused.

**Fix.** The JSON reader refuses any result, also a nested one, that has neither `exitCode` nor `outcome`. gRPC cannot tell 0 from absent, and running workers leave it out, so it stays as it was.

**What failed.** A pattern told an outcome of zero by its spelling, and a model that tested the fix passed with `0e0`. The parsed number decides now.

**Test.** `JsonApiTest.anExitCodeThatIsNoNumberIsNoPass`.

**Cost.** A worker that prints its results with protobuf's JSON printer must have that print defaults.
