# A passing `argv[0]` cleared the failure of `argv`

seams-1 and answers-12, found by two models that tested the fix for Surefire's invocations, which had caused it.

**How it showed.** `argv` failed beside a passing `argv[0]`. A retry omitted `argv`, and the job passed.

**Cause.** Any name that ended in `[N]` was taken for an invocation of the name before that.

**Fix.** Only one with a list of parameters is, as Surefire writes it. It costs nothing.

**Test.** The row with `argv` in `EarlierFailuresTest`.
