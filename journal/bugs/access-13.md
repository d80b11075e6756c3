# A reused call number leaked workers' streams

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A faulty worker opened an unknown method under the number of its own stream. The stream stayed counted after the connection closed, until no worker could join.

**Cause.** The refusal removed the live call from the connection's table without ending it.

**Fix.** A connection that opens a number in use is closed, which ends all its calls.

**Test.** `BadCallersTest.aWorkerThatReusesACallsNumberLeavesNoStreamBehind`.

**Cost.** None: no client of Squall's reuses a number.
