# command-6: `submit_async` from a future's callback deadlocked

Found by the models that searched 0.2.0 for bugs.

Callbacks run on the senders' threads. With 20,000 jobs waiting, all senders waited for room that only they could make. A sender
now never waits for room, nor in `close`.

Test: `test_a_callback_may_submit_while_too_many_jobs_wait`. Cost: jobs that callbacks submit may pass the limit of 20,000.
