# A setup script that a shutdown cut short was cached

Found by a tester, a model, who sent TERM to all of a worker's descendants during a setup script that traps it.

**How it showed.** The script exited with 0, and a failing suite passed on half of its tests.

**Cause.** The watchdog's report voided only the exits of commands.

**Fix.** It now also fails each setup that is running, and takes out of the cache any that ended within the last second. Running the script again at once was rejected: one that sends that TERM itself would never stop.

**Test.** `faults/test_worker_signals.py`. **Cost.** That machine tries the setup again only after 30 to 60 s.
