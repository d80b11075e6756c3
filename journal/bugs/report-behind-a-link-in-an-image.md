# In an image, a failing report behind a link was ignored

deckhand-6. Found by a model that tested the worker. **Partly open.**

**How it showed.** One of a suite's build folders was a link into `/tmp`. The report there had a failed case, and the job passed.

**Cause.** The worker followed the link on the machine, where it led nowhere. An image's `/tmp` goes with its last process.

**Fix.** A link into an image's folders in memory counts as one out of the job's folder that may hold a report, so the job fails and the link is named.

**Test.** `test_images`: `test_a_report_behind_a_link_into_the_images_memory_is_not_overlooked`.

**Open.** A model that tested the fix found both of these, too late for a mend. Each has a test that is expected to fail.

| What happens | Left to try |
|---|---|
| stoker-6, caused by the fix: such a link to a mere log fails a sound suite. The fix stays, as the false pass was worse | Keep the image's `/tmp` in the attempt's folder, where the worker can look |
| stoker-7: with or without an image, the search behind a link out follows no second link, and misses a report there | Follow those links too, within the search's bound and past the folders that the job was given |
