# In an image, a failing report behind a link was ignored

deckhand-6. Found by a model that tested the worker.

**How it showed.** One of a suite's build folders was a link into `/tmp`. The report there had a failed case, and the job passed.

**Cause.** The worker followed the link on the machine, where it led nowhere. An image's `/tmp` goes with its last process.

**Fix.** A link into an image's folders in memory counts as one out of the job's folder that may hold a report, so the job fails and the link is named.

**Test.** `test_images`: `test_a_report_behind_a_link_into_the_images_memory_is_not_overlooked`.

## Behind two links

stoker-7, found by a model that tested that fix. With or without an image, the search behind a link out followed no second link, and missed a report there. It now follows them, but not back to the job's folder or into what the job was given.
`test_a_failing_report_behind_two_links_fails_its_job` shows it, and the next test is its sound twin. The search may now be longer.

## A link to a mere log

stoker-6, caused by the first fix: any link into an image's `/tmp` failed a sound suite. That folder now [lies in the attempt's](../images.md#a-jobs-tmp-is-on-disk), where the worker can look.
Only `/dev/shm` is still out of its sight. `test_a_link_into_the_images_temporary_folders_fails_no_suite` shows it.
