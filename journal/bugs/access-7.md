# One read passed the limit on values

Found by the models that searched 0.2.0 for bugs.

**How it showed.** An unknown protobuf group that held four million groups counted as one value, and parsing it ended a server with a heap of 512 MB.

**Cause.** The count skipped a group whole.

**Fix.** The API has no groups, so a request that is large enough to be counted is invalid if it has one. An unknown field counts as much as an object, since it is parsed into one.

**Test.** `BadCallersTest.valuesCannotHideInAGroup`.

**Cost.** None.
