# A checkpoint that was renamed before it was closed was dropped

Found by the models that searched 0.2.0 for bugs.

The close after the rename made it look like a write in place, which does not count as a job's last act.

A close with no write since the rename now leaves it a rename. Death closes files too, and a job that is killed between the rename and
the close may not have flushed its buffer. So such a save does not count if the command dies of a signal within 0.3 s, or if the file
is still open when the worker stops the job. One that is written to after the rename is a write in place.

A wrapper can hide the kill behind its own exit code. So a job that has once written after a rename gets no such credit again. If its very first
save is killed between the rename and a flush, behind such a wrapper, the part that was written counts: nothing tells that from a whole file.

Shown by `CheckpointFileTest.aRenameBeforeTheClose...`. Cost: such a save is sent 0.3 s later while the job runs on.
