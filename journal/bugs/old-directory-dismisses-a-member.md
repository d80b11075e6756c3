# One old disk made two healthy servers delete their data

zoner-9, found by a model that tested healing across zones. It came from [admitting a replaced server again](replaced-server-is-no-spare.md), so no release had it.

**How it showed.** With the operator's own certificates, two servers were replaced, and later joined again with the same keys. The third then started on a disk from between. It told both that spares had taken their places, and they deleted their data.

**Cause.** A server believed any peer that said so in a handshake. That was safe only while a barred key stayed barred.

**Fix.** A handshake gives the version of its sender's directory, and only a later one than the server's own can dismiss it. The question at the `--join` address already had that rule.

**Tests.** `MemberKeysTest.onlyAPeerWithALaterDirectoryDismissesAServer`, and `PeerNetworkTest` for the version.

**Cost.** The handshake changes, within a protocol that is not yet released.

**Open.** The server on the old disk refuses those keys. If every peer that runs has one, it stays out until its disk is emptied or a spare replaces it. It cannot tell such a peer from someone who holds a replaced server's folder, whom it must refuse.
`anOldDiskHearsAServerThatHasJoinedAgainWithItsOwnKey` is expected to fail.
