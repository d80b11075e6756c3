# An export that lacked jobs looked whole

Found by the models that searched 0.2.0 for bugs.

An export of a queue or a cluster listed the sweeps and then walked the jobs, and nothing compared the two. A sweep that was deleted meanwhile was
there in part, and gave a green JUnit report. One that was submitted meanwhile had jobs and no `sweep` line.

The export now counts each listed sweep's jobs against its total, and fails if any lack. With a filter it checks instead that each sweep still exists. Jobs of
later sweeps are left out. Exporting each sweep by its ID was not taken: a filter on a column that one sweep lacks is refused by ID, and each small sweep would cost six calls.

The reader makes the same comparison, for files that earlier versions wrote. It checks only the sweeps that a question is about, so the rest of such a file can be read.

Tests: three in `ExportTest`. Cost: about 100 bytes of the command's heap for each sweep, and an export that meets a delete must be repeated.
