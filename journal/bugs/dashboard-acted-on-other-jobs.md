# The dashboard cancelled and reran other jobs than it had shown

pages-1. Found by a model that tested the dashboard.

**How it showed.** "Cancel 2 jobs?" on a list of held jobs cancelled 40, since more were held meanwhile. "Rerun 9 jobs?" reran 28.

**Cause.** The page sent its filter, and a filter on state selects other jobs a moment later.

**Fix.** The dialog lists the jobs when it asks, and sends their indexes with the filter.

**What was set aside.** Counting again, which misses a swap of as many jobs.

**Test.** `acting.test.js`.

**Cost.** With a filter on state, and jobs that have not ended, the page refuses over 20,000 jobs or 1,000 submissions.
