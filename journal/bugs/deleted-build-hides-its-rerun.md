# Deleting a build let its rerun clear the old build's failures

A lead of a model that read the code, which a test then showed.

**How it showed.** Tests failed on a `job:` input under 0.4.0. The build was rerun, and then deleted. A rerun of the tests was accepted, even with `--reuse`, and got the new build.

**Cause.** A deleted source was said to have no successor, though its files and those of its reruns outlast it.

**Fix.** The record that a delete leaves answers that question too. A delete by 0.4.0 left none, so there any rerun counts that has files where an earlier run has some.

**Tests.** `SourceRunsTest.norDoTheyOnceThatBuildIsDeleted`, and `theyKeepADeletedBuildThatWasMendedBeforeThem` for the sound use.
