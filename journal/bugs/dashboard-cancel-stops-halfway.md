# The dashboard's Cancel stopped part of the way

callers-17. Found by a model that tested the clients.

**How it showed.** A queue's list by state and `firmware!=4.3` asked about 12 jobs, cancelled 4, and said that a sweep had no such column.

**Cause.** A cancel by state names the jobs that it showed, sweep by sweep. Each part repeated the queue's whole filter, and one sweep refuses a key that it lacks.

**Fix.** The parts keep only the conditions on state. Their indexes already stand for the rest.

**Test.** "a cancel by state takes all that it showed, though some lack a key of its filter", in `tools/web/acting.test.js`.

**Cost.** The record of actions has the indexes, and not the columns that chose them.
