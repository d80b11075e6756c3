# Stock gRPC could not reach a TLS cluster that is named by address

Found by the models that searched 0.2.0 for bugs.

BoringSSL, which gRPC for Python, C++, Ruby and PHP brings, refuses an authority with constraints on addresses. Without them the authority could sign for any address, so they stay.

`cluster init` and `cluster add` now also write `servers.pem`, with each server's own certificate, and the manual gives it to such clients. With a small C client on BoringSSL, `ca.pem` gave that refusal, and
`servers.pem` verified if partial chains were allowed, and not otherwise. grpcio 1.83 on OpenSSL took either file. A grpcio that brings BoringSSL was not tried with the new file, though it
took a server's own certificate when the bug was found.

Debian's grpcio 1.51 reaches real servers by name and by address with either file, but it uses OpenSSL too.

Test: `ClusterFolderTest.toolsCanTrustEveryServerWithoutTheAuthority`. Cost: such clients need the new file whenever a server is added.
