# One name that was not UTF-8 lost all of a job's files

user-5. Found by a model that tried a release as an engineer would.

**How it showed.** A failed test left a Latin-1 name in its scratch folder. None of its files was stored, and a later step that searched the results for failures passed.

**Cause.** `OutputFiles` gave up the whole set at the first file that it could not store.

**Fix.** Such a file, or one that may not be read, is left out and named. The rest is stored, the result is marked `lacksFiles`, and a job that had passed still fails.

**What is left.** A step with `--after-any` is not told of a failed source that lost its files, as with its machine. That looks like a job which timed out before it wrote any, so the manual asks such a step to check.

**Test.** `OutputsTest.aNameThatIsNotUtf8LosesNoOtherFileAndLetsNoJobPass`.
