# Suites that were named after chips were all one suite

verdict-fixes-2. Found by a model that tested the fixes to test cases.

**How it showed.** `describe('stm32f103')` and `describe('nrf52840')` each had an `it('boots')`, and one stood for the other.

**Cause.** Any word with four digits was taken for a time.

**Fix.** A suite keeps its name, but for xmlrunner's time. In a path, digits within a word are kept too.

**Test.** `EarlierFailuresTest.onlyAPassOfWhatFailedClearsIt`.

**Cost.** A suite of node's that is named by the time is another suite in each run.
