# `reproduce` ran a job with "(hidden)" for its variables, and said that it passed

rights-12. Found by a model that tested the rights.

**How it showed.** With a read-only token, a job that always fails for `MODE=strict` ran with `MODE=(hidden)`, and the command exited with 0.

**Cause.** Only that word showed that a value was hidden, and it is a valid value too.

**Fix.** The server marks such a job `envHidden`. `reproduce` refuses it by name, and so do the servers if a program submits it again.

**Tests.** `ResultsTest.noJobIsReproducedWithHiddenValues` and `PrivacyTest.aJobWhoseValuesAreHiddenSaysSoAndCannotBeSubmitted`.
