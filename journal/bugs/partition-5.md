# partition-5: deleting a sweep that passed cancelled its dependants

Found by the models that searched 0.2.0 for bugs.

A deleted sweep leaves a record of how it ended, which counted every index with an unfinished rerun as failed. `delete --queue`
took an ended original from under its running rerun, and its dependants were cancelled though no run had failed.

A queue's delete now leaves a sweep until its reruns have ended, since its verdict is open. A sweep that was deleted by name was at first judged by the runs that had ended, which was
[worse](delete-under-a-rerun.md), so that delete is now refused. See the two tests of deletes and reruns at the end of `PipelinesTest`. It costs the entry format 4.

A queue's delete [now needs an age](../wrong-passes-at-submission.md#deleting-after-an-export), so the first reproduction is refused. With an age of 0, which deletes as before, all its dependants start.
