# A limited token's rerun read another team's outputs (rights-1)

Found by a model that tested roles and tokens.

**How it showed.** An admin gave a team a sweep with the input `job:BUILD/out/{file}`. The team reran it with another `file`, and printed a key.

**Cause.** A rerun checked only the inputs in its request against the token.

**Fix.** A rerun that sets any value or replaces any input has all its inputs checked, as a new sweep would. To check only paths that use the column was too narrow: a new script could print a fixed input too. A plain rerun is still free.

**Test.** `PrivacyTest.aStrangerMayRepeatAJob…`.

**Cost.** Such a team cannot vary a sweep that it could not have submitted.
