# A late copy of an `exec` ran its command again, with no record

clients-10 and rights-8. Found by two models, which tested the clients and the rights.

**How it showed.** A copy that came 70 s late, or a repeat under the same key, ran the command a second time. The record of actions had it once.

**Cause.** The worker forgot a visit after a minute, while the partition knew its key and recorded nothing new. Python's `call` also gave no key to `exec`, or to `/v1/cluster/home`.

**Fix.** The worker keeps the ID of each command for as long as its attempt lasts, and refuses a late repeat. A command that was recorded but never begun still starts. Python keys both calls.

**Cost.** One attempt may run 100,000 commands for users.

**Tests.** `VisitsTest.norDoesOneThatComesHoursLate`, and `test_every_change_is_repeated_under_one_key`.
