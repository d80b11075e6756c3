# Stock gRPC could not reach a TLS cluster that is named by address

BoringSSL, which gRPC for Python, C++, Ruby and PHP brings, refuses an authority with constraints on addresses. Without them the authority could sign for any address, so they stay.

`cluster init` and `cluster add` now also write `servers.pem`, with each server's own certificate, and the manual gives it to such clients. Trusting a server's own certificate was seen to work when
the bug was found. The new file was not tried with BoringSSL, and a client that is given `ca.pem` fails as before.

Test: `ClusterFolderTest.toolsCanTrustEveryServerWithoutTheAuthority`. Cost: such clients need the new file whenever a server is added.
