# A colour code hid the rest of a JUnit report

harness-1. Found by a model that tested suites' reports.

**How it showed.** A test printed an escape, which XML forbids. The job failed both nights as unreadable, so `compare` passed a new failure behind it. A rerun that skipped that case passed too.

**Cause.** What could not be read was taken to hold nothing.

**Fix.** `XmlText` puts a sign in place of forbidden characters, and bad bytes are replaced. A report that still cannot be read to its end is never an old failure, and a later run must pass as many cases as its tags show to have run.

**Test.** `ReadersTest.whatXmlForbidsInATestsOutputHidesNoCase`, `ComparisonTest.anUnreadReportIsNoOldFailure` and `EarlierFailuresTest`.

**Cost.** A report that is broken every night needs a waiver every night. After malformed XML a rerun is held to a count, not to names.
