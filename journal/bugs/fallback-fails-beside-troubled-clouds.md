# The autoscaler's fallback can come late, never, or take no jobs

**Open.** field-6, field-7, field-8 and field-13, found by a model that tried faults which other systems' users have met. No fix has been tried yet.

**Cause,** from reading. Nothing withdraws a drain. Clouds are asked in turn, and a call may take ten minutes. A machine that began a job counts as delivered, however soon it is reclaimed. Nothing remembers that a slow machine's replacements were slow too.

**Direction.** Withdraw a drain before renting. Ask each cloud apart from the others. Count a group as failing when most of its work is lost. Pause longer after each slow replacement.

**Tests.** `TroubledCloudsTest`, whose tests are expected to fail.
