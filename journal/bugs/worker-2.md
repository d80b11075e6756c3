# A checkpoint that was renamed before it was closed was dropped

The close after the rename made it look like a write in place, which does not count as a job's last act.

A close with no write since the rename now leaves it a rename. Death closes files too, and a job that is killed between the rename and
the close may not have flushed its buffer. So such a save does not count if the command dies of a signal within 0.3 s, or if the file
is still open when the worker stops the job. One that is written to after the rename is a write in place.

Shown by `CheckpointFileTest.aRenameBeforeTheClose...`. Cost: such a save is sent 0.3 s later while the job runs on.
