# Many events for a silent receiver are repeated too seldom

Part of inherited-60. Open. It costs time. No event is dropped before its day is over.

**Trigger.** A webhook's receiver takes connections and never answers, while over 576 of its events wait in one partition, or 1,152 on one server.

**Cause.** A partition tries 32 events at once and a server 64, and each try takes 10 s. A round then takes over three minutes.

**A fix that was tried and undone.** With pages of 256, the test's 700 events are repeated in time. But take a receiver that hangs for two minutes, and then works through its backlog at ten events a second. Of 2,000 events, it took none in 15 minutes, since repeats came faster than it could answer. With pages of 32 it takes them all: `WebhooksTest.aReceiverThatHungIsNotBuriedInRepeats`. Events are dropped after a day, so that fix would trade late repeats for lost events.

**Why no other does better.** Until it answers, such a receiver looks the same as one that never will. Repeating N events every two minutes sends it N / 120 a second, by any number of sockets and with any patience. For every receiver, some N buries it for good.

**Test.** `WebhooksTest.eachOfManyEventsIsRepeatedWithinThreeMinutes` is expected to fail.

**Mended: the status showed no problem.** It read the first 32 events of each line, and a failed event goes behind all untried ones. Each failure is now also noted at the head of its line.
