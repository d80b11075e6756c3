# Rights, and signing in

**The problem.** In a user's trial, an admin had to make and deliver 200 tokens that never expire, and one engineer's token cancelled,
waived and deleted a teammate's sweeps. So whoever could submit to the release's queue could turn it green.

None of the options below was decided by speed. Those that lost were not built.

## Rights

Limits were read in five classes, and one of those ran in the partitions. Now only `Rights` reads a token's limits. It sits below the three
protocols, in the services that they share, because a check needs the job's queue and submitter.

| An own-only token names a whole queue | |
|---|---|
| Refuse it | Safe, but `cancel --queue` is how people clear their own single jobs |
| List its jobs at the front, and act on those | Reads the whole queue, and races with new jobs |
| **A filter by owner, which the partitions apply** | One comparison for each batch, since jobs of two submitters never share one. Previews use the same filter |

What was easy to miss:

- A rerun is an action on its original, since its pass clears the original's failure.
- A hold of a whole queue is a setting, and not an action on jobs. With the filter the action is no longer "whole", so it leaves that setting alone.
- Keys are shared by all callers. An own-only `cancel --queue` would have answered an admin's later one with the same key, and cancelled
  nothing more. The first fix covered only that, and a review found the same for submissions: a teammate who used a key first owned the
  sweep. Now all keys and staged rows of an own-only token or a login are its owner's. A key's first four bytes stay, since clients route by them.
- A server that has heard no other doubts its time without bound, and so honoured every expired token. It now answers 503 to a token that
  has expired by its own clock.
- A worker on a token that expires would lose its leases. Such a token takes none.

**Expiry removes nothing.** It is a comparison with the cluster's time, less that time's doubt, and only for tokens that have one. To
sweep expired tokens on a timer would be simpler, but one clock that jumps in a cluster of one server would delete every CI token for good.
Expired logins go at the next login instead. That login has shown an identity token that has not expired, so the provider's clock
vouches for ours.

## Who talks to the provider

| | For | Against |
|---|---|---|
| Each client, as kubelogin does | Refresh tokens never pass a server. No call for strangers | OAuth three times over, in Java, Python and JavaScript. The dashboard's content policy must open to the provider. Every laptop's Java must trust the company's authority |
| **The servers** | One implementation, on Nimbus. A client makes one JSON call | Strangers can make a server call the provider, so at most 64 such calls run at once, on their own threads |

The servers keep nothing between the steps. The caller holds a *ticket* with the device code, PKCE's verifier and the nonce, so any
server takes the next step.

The first idea was to serve these calls as ordinary methods, under a guest's token. But all strangers would then be one token, which may
take 94% of the memory for changes, with requests of megabytes. And the clients send a second copy of a slow call, while a code can be
redeemed only once. So they are served as pages are, with bodies of at most 10 KB, and the path of ordinary calls is unchanged.

## Outliving twelve hours

| Option | Verdict |
|---|---|
| A token lives on while it is used | Someone who has left keeps it with a loop |
| The provider is asked, and the same secret is extended | No client must reconnect. But a stolen token lasts as long as its owner works, and open connections hold the old rights |
| **The provider is asked, and a new secret is drawn** | Tokens never change. The client renews when it is refused, so it trusts no clock of its own |

Keycloak's ordinary refresh token dies after 30 idle minutes, so the device flow asks for `offline_access`. A provider may let a refresh
token be used once, so processes take turns under a file lock, and a later one takes the first one's token. OpenID Connect Core 12.2
lets a refresh return no identity token. Then the login ends, since its groups could not be read again.

## Names

Core 5.7 promises only of `iss` and `sub` together that they are unique and stable. People can edit `preferred_username` and `email`.

A table that gives each name to the first who claims it would make prettier names. But it grows for ever, and a cluster that is restored
has its jobs but not its tokens, so names would be dealt again. So a name is a label, a colon and 60 bits of a hash of those two claims. An
admin's names never had a colon.

## Several groups, and several providers

One token has one queue prefix, but a person is in `everyone` and in `fw-devs`. To merge grants field by field would let `--may waive` of one
team's queues apply in another's. To make people choose a group means signing in again for each queue. So a login carries each grant's
limits, and an action must be allowed by one of them whole.

A CI system is another issuer than the company's provider, and anyone can name a project there. So grants belong to a provider.

Providers and grants share the tokens' setting, so one compare-and-set keeps a login from outliving a revocation that races with it. That
setting is rewritten for each change, so logins that come together share one write, and they may take 384 KiB of the directory's 1 MiB.

## Found by the real Keycloak

The first `login` ended at once, with an empty token. Replies in JSON include empty fields, and the command took the presence of `token`
for success. The test's realm demands PKCE, and revokes each refresh token on use.
