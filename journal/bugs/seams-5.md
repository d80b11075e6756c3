# After a malformed report, a whole passing one fails

seams-5. Found by a model that tested the latest fixes. **Open.**

**How it shows.** A JUnit report is cut between `<testcase>` and its `<skipped/>`, or is written twice into one file. The retry writes a whole, passing report, and fails. 0.4.0 passes it.

**Cause.** `XmlText` counts opening tags, so "(unread cases)" asks for more passes than the suite has.

**Left to try.** No fix has been tried. Count distinct, closed cases, without forgetting one that was cut before its failure.

**Also seen.** A report in UTF-32 is no longer read, as Java has no charset "ISO-10646-UCS-4". No test shows that yet.

**Test.** `EarlierFailuresTest.aWholePassingReportClearsAMalformedOne`, which is expected to fail.
