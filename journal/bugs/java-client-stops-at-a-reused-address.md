# The Java client gave up when its one address had another cluster's server

callers-22. Found by a model that tested the clients.

**How it showed.** `awaitJob` threw UNAUTHENTICATED, though the client had learned of two servers that were well.

**Cause.** A call ends once every server has shown a certificate that is not trusted. Spares counted only after they had greeted, and they were still being dialled.

**Fix.** That verdict also needs each spare that the cluster lists to be found untrusted.

**Test.** `TlsTest.aStrangerAtTheOnlyGivenAddressIsPassedOver`, beside `strangersAtEveryKnownAddressAreRefused`. Its first form passed without the fix, as the spare won the race.

**Cost.** A stranger beside listed servers that are silent is now an outage, and is waited out.
