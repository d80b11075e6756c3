# Two seeds missed their deadlines

Seeds 4005453 and 4005719 failed `RECOVERS`, though jobs were still ending.

**Cause.** The check was wrong. It gave every run five minutes, and counted no second runs, which the manual allows. In 4005719, 66 failing jobs with retries ran five or six times each under a limit of three slots.
In 4005453 one job went to and fro between a broken machine and sound ones, with a finally script of about 20 s, while a tiny memory for started jobs held up other grants.

**Fix.** The deadline's clock stops while a second run is under way, for that run's planned length and the hold on its exit. A new check bounds each job's second runs: 40 for each try and each machine that has failed it.
A run counts when it starts, as its time does; counted at its exit, runs that were always stopped or lost would have earned time for ever.
So a job that goes round for ever breaks the bound, and one that waits for ever still has only five minutes. The rule that some job must end in every five minutes is unchanged.

**Not chosen.** A larger constant would hide a livelock. So would the worst case worked out beforehand, as runs times length over the limit: it allows each job dozens of runs that it does not have, which comes to hours.

**Tests.** `JobDeadlinesTest`.
