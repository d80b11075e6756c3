# The dashboard asks for a scope that only another client has (open)

Found by a model that tested the contracts with outside programs (contracts-4).

**How it shows.** Keycloak answers `invalid_scope` once its realm has a scope named `groups` for another application.

**Cause.** `Flows.scope` takes the provider's list of scopes for what this client may ask for.

**Considered, and not built.** To drop `groups` breaks providers that send groups only when asked, and a setting leaves the default broken.
The dashboard should begin again with fewer scopes after `invalid_scope`. Until then, give Squall's client that scope too.

**Test.** `SignInTest.aBrowserAsksForNoScopeThatOnlyOtherClientsHave`, expected to fail.
