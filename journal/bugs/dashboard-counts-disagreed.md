# The dashboard's counts and words disagreed with the facts

pages-4. Found by a model that tested the dashboard.

**How it showed.** Hold counted running jobs, which no list shows as held. Release promised jobs of a held queue. A sweep's buttons left out the reruns that its tiles counted. A banner blamed a lost machine for every requeue. A passed job's page hid its failed rerun. A double click closed the answer, and a job's end flashed a warning.

**Cause.** Each count came from another source than the words beside it.

**Fix.** Holds count queued jobs, and the answer says how many are held now. Dialogs name a held queue and unfinished reruns. The banner gives no number that it cannot know. A job's page links the run that counts, and keeps its output for one refresh after its worker falls silent.

**Test.** `acting.test.js`. None shows the banner or the flash.

**Cost.** One more read for each refresh of a job's page.
