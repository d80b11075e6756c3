# The dashboard waived a rerun's failure unseen

pages-3. Found by a model that tested the dashboard.

**How it showed.** "Waive 1 job?" waived two, of which the second had failed for another cause.

**Cause.** A waiver covers every failed run of its test, and the dialog only warned that the total may be higher.

**Fix.** It lists those runs with their last lines, and asks again if they change. Past 2,000 failures, and for a queue, it only says that it covers them.

**Test.** `acting.test.js`.

**Cost.** A few more reads when the dialog opens.
