Found by the models that searched 0.2.0 for bugs.

Silent connections to the peer port, opened faster than the handshake's limit ended them, took every open file, and the server stopped.

`Strangers` now keeps at most 128 connections that have not proved the secret. The oldest of the address that has most is closed, so a flood
from one address does not push out a real peer's handshake. Closing happens on other threads, so accepting pauses while 32 wait for it.

Test: `PeerNetworkTest.silentCallersMakeWayForNewerOnesAndForPeers`.

Cost: a fast flood from very many addresses can still delay a peer that is connecting anew. Links that are up are untouched.
