# Another group of the same name, or a role, got a group's grant

contracts-1, found by a model that checked Squall against Keycloak's documented behaviour.

**How it showed.** With the manual's settings, a member of `/partners/release-leads` had the rights of `/release-leads`. So had a person with a role of that name, who asked for the scope `microprofile-jwt`.

**Cause.** The manual and the example realm turned full paths off, and left that scope on the client. It adds roles to the same claim.

**Fix.** Both now use full paths, and take the scope away. Squall sees only the claim, so a realm that was set up the old way needs the changelog's step.
Refusing people's identity tokens would not have helped: a ticket is not signed, so a person can bring a refresh token with any scope that the client allows.

**Test.** "another group of the same name, or a role, gets no grant", on a real Keycloak.
