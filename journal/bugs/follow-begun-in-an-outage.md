# `results --follow` gave up if it began in an outage

Found by a tester, a model.

With `--format csv` or `junit` it exited with 3 after 10 s, though the manual says that it never gives up. It read the sweep's columns, counts or command outside the code that sits out an outage. Those reads now wait too.

**Test.** `ResultsTest.followingThatBeginsInAnOutage…`. The fix costs nothing.
