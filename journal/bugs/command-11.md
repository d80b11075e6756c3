# command-11: jobs given to `submit_async` vanished at exit on Python 3.12.1

Found by the models that searched 0.2.0 for bugs.

Those versions start no thread once the main one has ended, and each attempt needed one. An attempt, or a sender, whose thread
does not start now runs in its caller.

Test: `test_jobs_are_sent_though_no_thread_can_start`, which imitates that version. Cost: in that state a silent server is left
after 5 s, not 1 s.
