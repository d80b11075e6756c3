# The loss of one zone of three stopped every change

Found by a tester, a model. The fix of [access-2](access-2.md) caused it; 0.2.0 served.

**How it showed.** Three of five servers were in one zone, and each partition had a copy in each zone. That zone was killed. Every partition kept its majority, yet submissions, cancels and holds got 503.

**Cause.** A change needs the directory, or most servers, to be sure that its token has not been revoked. The directory had five voters whatever the zones, so most were in that zone.

**Fix.** With three zones of which two have a single server, and three copies of each partition, the directory has three voters: one in each. When it shrinks, it gives up those in the most crowded zone.
Going on without the directory was rejected: the other side of a cut could then revoke a token that this side still took.

**Test.** `MembershipTest.theDirectoryOutlastsAZone…`, which failed in its three cases with such zones.

**Cost.** Such a cluster's directory outlasts the loss of one server at a time, as its partitions do, and no longer of any two.
A tester, a model, killed two of its voters in zones of 3, 1 and 1 servers. Submissions went on, but `fleet drain` and `token revoke` failed, as they had not in 0.2.0.

**No rule gives both.** To outlast the large zone, the two single servers must be able to decide alone. To outlast those two, the large zone must. The two sides share no server, so in a cut each could change the
tokens unknown to the other: no rule of voting gives both. Two votes for each single server would outlast every other pair, but MicroRaft has no weights.
Any two servers that stop the directory are in different zones, so they stop the partitions that they share as well.

**Closed.** The guarantees state it, and `MembershipTest.withoutBothSmallZones…` holds the wait and its end.
