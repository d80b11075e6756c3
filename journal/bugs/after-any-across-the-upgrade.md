# `--after-any` still waited for a waiver that jobs waited for at the upgrade

Found by a tester, a model, who upgraded from f32f5017 to try the fix of [`--after-any` after a loss](after-any-waits-for-a-waiver.md).

**How it shows.** A job waits at the upgrade for the `waive --loss` of a spread sweep. Jobs in its partition that are `--after-any` that sweep wait too, even new ones, as they did before the upgrade.
`explain` says only that they wait for the sweep to end. No job starts wrongly, and the waiver frees them all.

**Cause.** The old rules gave no answer to the stored round. A new dependant joins that round, and `Questions.askAboutAll` asks nobody again.

**Why it stayed open.** A round does not say under which rules it was asked. To begin it again for each new dependant would let a stream of them keep any round from ending.
A mark on rounds would tell, but would free nobody until a new dependant came.

**Fix.** At its first entry of format 8, a partition asks all its dependants' questions again, as it does after a loss: `Repairs.repeatOldQuestions`.
`LostRerunTest.whatNeedsOnlyAnEndStartsThoughAnother…` shows it for jobs that came before the upgrade, and after.
