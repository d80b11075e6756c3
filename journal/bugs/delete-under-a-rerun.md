# Deleting a sweep under its rerun started its dependants

Found by a tester, a model, who read the fix of partition-5.

**How it showed.** A sweep had passed, its rerun on a new firmware was running, and a release job waited for both. `squall delete` of the sweep started the release job, and the rerun then failed.

**Cause.** The fix of partition-5 judged a deleted sweep by the runs that had ended, and so turned a wrong cancel into a wrong pass.

**Fix.** A delete by name is refused with 409 until the sweep's reruns have ended, as a queue's delete passes it over. Only a spread rerun that is submitted during the delete can still be open, and it counts as not passed.

**Test.** `PipelinesTest.noDeleteByNameLetsADependantPastARerunThatHasNotEnded`. It replaces the test that asked for the wrong pass.

**Cost.** To delete such a sweep, cancel its rerun or wait for it.
