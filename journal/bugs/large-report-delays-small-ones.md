# A large report kept a small one's failure from the servers

verdicts-20. Found by a model that tested verdicts.

**How it showed.** Beside a report of 150,000 cases, a case failed 7 s before its machine went, and was never heard of.

**Cause.** All readings rested for nine times as long as the last one took, its wait for a reader included.

**Fix.** Each report has its own rest, and so have the search and the weighing. A new failure is weighed at once, without the reports that
rest. Readings for saves and signals skip nothing.

**Cost.** A failure still waits while the large report is being read, and one in that report waits for its rest. The manual says so.

**Test.** `ReportWatchTest.aReportThatIsSlowToReadRestsAndHoldsUpNoOther`.
