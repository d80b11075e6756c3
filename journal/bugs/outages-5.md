# In a flood, most refusals carried no retry hint

Found by the models that searched 0.2.0 for bugs.

**How it showed.** In a rush of new HTTP/1.1 connections, those that were turned away got 503 with neither `Retry-After` nor `retryAfterMs`.

**Cause.** The accepting thread wrote one fixed reply.

**Fix.** It picks one of 64 prepared replies, with hints from 0.5 to 2 s. The other 503s for want of room (the limits on connections and on workers, and a server that is busy catching up) have hints too.

**Test.** `LoadSheddingTest.aNewConnectionThatCannotBeServedSoonIsToldToGoElsewhere` and `atTheLimitOfConnectionsAWorkerTakesACallersPlace`.

**Cost.** None. Squall's clients still try the other servers before they wait.
