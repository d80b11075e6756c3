# A job list froze after one slow call

Found by the models that searched 0.2.0 for bugs.

**How it showed.** After its server was paused for 15 s, the list stood still for over 3 minutes, with no warning.

**Cause.** It waited 20 times as long as the last call took.

**Fix.** It goes by the quicker of the last two calls, and waits a minute at most.

**Test.** "a job list follows again after one slow call", in `tools/web/truth.test.js`.

**Cost.** A costly filter is repeated once soon, and then every minute.
