# The top box did not find a job outside a sweep

Found by the models that searched 0.2.0 for bugs.

**How it showed.** "No sweep matches", for a sound ID.

**Cause.** Its pattern for IDs lacked the hyphen.

**Fix.** It has it.

**Test.** "the top box finds a job outside a sweep", in `tools/web/truth.test.js`.

**Cost.** None.
