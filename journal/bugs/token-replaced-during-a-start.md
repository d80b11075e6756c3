# A token's file that was replaced while a job started stayed in its view

`ConfinementTest.aTokenFileThatIsReplacedIsHiddenFromRunningJobsToo` timed out once on a busy machine. A job runs before the thread that started it
has told the event loop. A file that was replaced in between was hidden again only from the jobs that the loop knew. That cause was found by reading.

A new job now gets the cover again if a token's file was replaced since its start began. Shown by `TokenFilesTest`. It costs nothing.
