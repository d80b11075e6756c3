# A failure can stay provisional for over an hour

Found by reading. **Open.**

**Cause.** A failure waits for room for as long as like work gets on elsewhere, and then for the whole second run. Jobs of over an hour pass the stated bound in both ways.

**Why it stays.** Like work that outlasts the failure is the best sign that its machine is broken. If the failure stood after an hour, every victim of that length would fail though it is sound. The sweep's end waits for those long jobs anyway.

**Test.** `SecondRunsTest`, which is expected to fail.
