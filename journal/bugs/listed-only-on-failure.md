# What a tool lists only on failure blocks every retry and rerun

Found by a model that tested the worker's changes. **Open.** The first two forms passed under 0.4.0, which also passed runs that left a failed test out.

**How it shows.** The job fails once, and each later run passes all its cases. It still fails, with "did not run now":

- `pytest -m smoke` could not import a module of which it selects no test.
- A subtest of Perl's ran `fail "died: $@"`.
- In Node's JUnit a test failed before its subtests. Once it passes, it is a `testsuite` and no case.

**Cause.** A failure is cleared only by a pass of the same case, or of one that it stands for, and there is none.

**Why it stays.** In the first two, the sound run's report is the very one that a run gives which has lost the module, or the check. Whatever clears one clears the other,
and a false pass is the worse fault.
The third could be told apart. To list Node's suites as cases would change every such report's counts and comparisons. To keep them as hidden passes needs a new field in saves,
results and `compare`. Neither was built.
Nor is a `testsuite` proof of a pass. Node 20 writes the same elements if the parent fails after its subtests, fails as a `todo`, or skips itself after them. The last two pass the run, so they would clear the failure falsely.

**Test.** `ClearingTest.aParentTestOfNodesIsClearedOnceItPassesAsASuite` shows the third (K12), and is expected to fail. The first two are a limit, which
`anEntryThatIsListedOnlyWhenItFailsIsClearedByNoRun` shows.
