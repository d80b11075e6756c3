# A job can reach the worker's token in the cloud's user data

inherited-38. Admitted in the manual, and shown on a mock by a model that tried the known issues. **Open.**

**How it shows.** After anything flushes the firewall, a job reads the boot script from the metadata service. A container on the host's network needs no flush.

**Cause.** One firewall rule is all that guards a token which lasts.

**Left to try.** Put only a short-lived token there, which the worker trades once for its own. That is a new kind of token, and each machine that joins would write to the directory.

**Test.** `test_user_data`: `test_a_job_cannot_read_it_after_a_flush_of_the_firewall`, which is expected to fail.
