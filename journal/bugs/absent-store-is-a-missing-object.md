# A store that was away was taken for a missing object

Found by models that tested the store and checked recorded histories (store-10, store-17, record-3).

**How it showed.** Jobs failed for good while a proxy answered 404, or while one of two folders was away. `ReadObject` gave 404 beside an unmounted folder.

**Cause.** Every "no such file" became not found, and each caller had to remember to look for the mount. A reply had one folder for all its addresses.

**Fix.** A request to the store can only fail as unavailable, unless `Presence.orMissing` has seen the marker before and after the miss. Each address has its own folder.

**Tests.** `KeepingTest.nothingIsMissingFromAStoreThatIsNotMounted…` and `eachAddressComesWithTheMarker…`.

**Cost.** A true miss takes four requests.
