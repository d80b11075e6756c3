# A machine on which tests hang was never found

inherited-11. Found by a model that tried the known issues on real processes.

**How it showed.** It failed 40 of 300 jobs by their timeouts, and was not quarantined.

**Cause.** A timeout was never provisional.

**Fix.** It is, as one of five failures in a row. A lone one still runs once. So does one that has saved and has a retry left: a model that tested the fix saw jobs that go on in that way take 121 runs in place of 72.

**Test.** `BrokenMachinesTest.oneOnWhichEveryTestHangsIsFound`, and `TrueFailuresTest.aLoneTimeoutRunsOnce`.

**Cost.** A timeout may wait 10 s for company. A sweep that hangs everywhere runs each job up to three times or more. The first four still stand if no fifth comes in 10 s.
