# `--max-cost` did not count an outage of the cloud that the autoscaler restarted in

field-9, found by a model that tried faults which other systems' users have met.

**How it showed.** Machines cost 223 under a limit of 150. The excess was about the whole outage.

**Cause.** A resumed count charged the machines that were left running only for the age of its file. The time from then until the cloud's first answer was lost.

**Fix.** That time runs on until the cloud lists its machines.

**Test.** `test_nor_does_a_restart_while_the_cloud_does_not_answer`, which used 7 hours of 5 before.
