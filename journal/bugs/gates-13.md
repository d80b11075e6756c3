# gates-13: the Java client said "not saved" of a saved job

Found by the models that searched 0.2.0 for bugs.

It kept only each server's last failure, so a refused connection replaced a lost answer, and a later 429 became the call's result.

A call now has a flag that is set when an attempt that was sent ends without a verdict, and is never cleared. Test:
`OutcomesTest.anUnknownOutcomeStaysSo…`. It costs nothing.
