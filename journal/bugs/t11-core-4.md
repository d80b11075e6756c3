# t11-core-4: a delete cancelled jobs that waited for the waiver of a loss

Found by a tester, a model, who exported and deleted a sweep that had passed before a loss.

**How it showed.** The jobs that were `--after` it were cancelled for good, with the false reason "did not succeed".

**Cause.** A delete records every verdict that is still open as unsuccessful. It was refused while a rerun kept one open, but not while a loss did.

**Fix.** A sweep that may lack runs, and has an open question, counts as unsettled. A delete by ID gets 409 and names the waiver. A delete of its queue leaves it.

**Test.** `LostRerunTest.aDeleteNeitherFreesNorCancels…`. It replaces a test that expected the cancel, and still checks that nothing starts.

**Cost.** The entry format 7. A question stays open until it is answered, so the waiver is needed even if those dependants have since gone, or needed only an end.
A dependant that is submitted in the very moment of the delete may still be cancelled.

**The simulation's check was then wrong.** Seed 90006608 marked a loss, and its last step deleted every queue and required all jobs to be gone. One sweep and its rerun stayed, as the manual now says.
A sweep's home knows only that somebody has asked about it, not whether they still wait. The simulated operator now waives the loss of just those sweeps and deletes their queue again. Every job must still be gone.
A reviewer, a model, agreed that the old check was wrong, and found the new one slightly less strict in seeds that need a waiver: it takes the product's word for which sweeps do, and its second delete covers the whole queue.
