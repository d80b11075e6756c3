# Deleting a source that kept only dumps failed its dependant

juror-4, found by a model that tested fixes. A queued report failed unrun, as its source "has no outputs".

**Cause.** Only the source's settings said that it may have no files, and the delete took them.

**Fix.** The record that a delete leaves says so too.

**Test.** `SourceRunsTest.aDeletedSourceThatKeptOnlyDumpsMayStillHaveNone`.
