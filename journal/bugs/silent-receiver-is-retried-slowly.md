# Many events for a silent receiver are repeated too seldom

Open. It costs time. No event is dropped before its day is over.

**Trigger.** A webhook's receiver takes connections and never answers, while over 576 of its events wait in one partition, or 1,152 on one server.

**Cause.** A partition tries 32 events at once and a server 64, and each try takes 10 s. A round then takes over three minutes.

**Why it is not mended.** Repeats in time need a socket for every 18 events, with no bound, or less patience, which would starve a slow receiver.

**Test.** `WebhooksTest.eachOfManyEventsIsRepeatedWithinThreeMinutes` is expected to fail.

**Mended: the status showed no problem.** It read the first 32 events of each line, and a failed event goes behind all untried ones. Each failure is now also noted at the head of its line.
