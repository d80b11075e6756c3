# The dashboard was green for a sweep that the gate fails

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A sweep whose rerun failed showed "all passed", and one that a rerun mended stayed red.

**Cause.** The verdict never looked at reruns.

**Fix.** For an ended sweep with reruns the page asks for the counts with them, and judges by those. The tiles and the bar still show the sweep's own jobs.

**Test.** "a sweep's verdict counts its reruns", in `tools/web/truth.test.js`.

**Cost.** One more call for each such sweep on a page, at each update.
