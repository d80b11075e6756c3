# The budget's end could leave machines running

Found by the models that searched 0.2.0 for bugs.

**How it showed.** On a stand-in for AWS, five machines that were being launched showed after the autoscaler had exited.

**Cause.** It exited at the first empty list.

**Fix.** After it has last seen an order that was not filled, it watches for two minutes, or the boot time if that is less. That time is an assumption: no real cloud was tried.

**Test.** `test_emptying_removes_machines_that_were_already_being_launched`.

**Cost.** It may exit two minutes later.
