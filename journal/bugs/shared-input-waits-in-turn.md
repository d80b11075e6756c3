# Jobs that shared an input left a cut-off machine one at a time

Found by a model that reran the script of warden-4.

**How it showed.** On a machine without the store's mount, the first job was handed back after 31 s and the second after 64 s. The manual says 30 s.

**Cause.** Jobs fetch a shared input in turn. Each had its patience fixed at its start, before the machine knew that it was cut off.

**Fix.** A download asks for its patience each time that it fails.

**Test.** `test_store`: `test_jobs_that_share_an_input_leave_such_a_machine_together`.
