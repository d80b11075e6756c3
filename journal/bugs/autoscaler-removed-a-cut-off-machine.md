# The autoscaler removed a busy machine behind a cut-off server

Found by a tester, a model, who cut the link between two of three servers under an uneven fleet.

**How it showed.** A machine that ran 1 of 33 busy slots was removed as having no worker, while its job ran under a valid lease.

**Cause.** A server that is out of reach was thought to hold workers only if over 5% of the leased slots were on no visible machine.

**Fix.** Any unseen slot counts. Workers' counts lag, and can hide one, so a machine that was last seen busy is also kept while a server is out of reach and anything runs.

**Tests.** `test_one_busy_machine_of_many_behind_a_cut_off_server_is_kept` and the two after it.

**Cost.** While a server is dead and jobs run, a machine whose worker died in mid-job is kept and paid for. One that never got a worker goes later, since looks at which the counts differ stop its clock.
Growth, and the retiring of idle machines, go on.
