# A spare passed its health check before it held any replica

zoner-10, found by a model that tested healing across zones.

**How it showed.** `/healthz` said 200 with none of twelve replicas, 35 s before the healing ended. Someone who replaced machines in turn by that check took the next while partitions had two copies.

**Cause.** Nothing is placed on a new server at first, so it had caught up on all that it held.

**Fix.** A server that first catches up with no replica passes the check only once no group lacks a copy that it could hold. What servers tell each other is unchanged.

**Test.** `HealingTest.aSpareIsHealthyOnlyOnceTheLostCopiesAreRebuilt`.

**Cost.** A load balancer sends such a server no callers until then.
