# partition-5: deleting a sweep that passed cancelled its dependants

A deleted sweep leaves a record of how it ended, which counted every index with an unfinished rerun as failed. `delete --queue`
took an ended original from under its running rerun, and its dependants were cancelled though no run had failed.

A queue's delete now leaves a sweep until its reruns have ended, since its verdict is open. A sweep that is deleted by name, or
whose rerun races the delete, is judged by the runs that have ended. A refusal alone would not do, as a spread sweep's home cannot
see the other parts. See the two tests of deletes and reruns at the end of `PipelinesTest`. It costs the entry format 4.
