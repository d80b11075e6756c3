# After a malformed report, a whole passing one failed

seams-5. Found by a model that tested the latest fixes.

**How it showed.** A JUnit report was cut between `<testcase>` and its `<skipped/>`, or was written twice into one file. The retry wrote a whole, passing report, and failed. A report in UTF-32 was no longer read.

**Cause.** Opening tags were counted, so "(unread cases)" asked for more passes than the suite has. Java has no charset by the parser's name for UTF-32.

**Fix.** `CaseTags` reads a malformed report a second time. It counts a case once the text shows its end or its failure, and only once if the report begins again. The largest count of any copy would not do: two different reports in one file owe their sum.

**Test.** `EarlierFailuresTest.aWholePassingReportClearsAMalformedOne` and the one after it, and `ReadersTest.aReportIsReadInTheEncodingThatItDeclares`.

**Cost.** A case that was cut before its verdict is not owed, like those that were cut off whole.
