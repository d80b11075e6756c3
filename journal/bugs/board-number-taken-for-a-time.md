# A pass on one board cleared a failure on another

K11. Found by a reading of the manual.

**How it showed.** `board-7200.xml` cleared a failure in `board-7100.xml`.

**Cause.** Any number of four digits in a report's name was taken for a time or a process's ID.

**Fix.** Only a number with the form of a date, a Unix time or a time with colons is overlooked. Names that are already stored without their
numbers still match.

**Cost.** A report that is named by a process's ID no longer clears an earlier failure: it looks just like another board's. The job fails
and names the report. Boards that are told apart only by a UUID, a hash or a number that reads as a date are still taken for one.

**Test.** Five rows of `ClearingTest`'s first table, and `aFailureThatWasStoredWithoutItsReportsNumberCanStillBeCleared`.
