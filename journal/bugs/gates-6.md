# A JUnit report with `--state` was green though a test never passed

Found by the models that searched 0.2.0 for bugs.

The jobs that the filter hid were counted before the listing. A failure that was rerun in between was neither listed nor counted.

The command now asks for the wanted states and all that have not passed, filters them itself, and counts what it drops. Each test is thus judged once, by one reading.
The totals in the report's head are still counted first, so they are of the moment before the listing.

Test: `ResultsTest.junitByStateIsNotGreenIfAFailureIsRerunAsItIsWritten`. Cost: such a report reads the jobs that have not passed, and with only `state!=` all jobs.
