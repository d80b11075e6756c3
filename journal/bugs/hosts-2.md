# hosts-2: a name that DNS did not answer cost healthy workers their leases

Found by the models that searched 0.2.0 for bugs.

Netty looked up a server's name on the network thread, which also carries the connection to the server in use. A look-up can block
for a minute.

`HostNames` does each look-up on a thread of its own, at most one at a time for a name. TLS is still given the name. Test:
`HostNamesTest`. Cost: a short-lived thread for each connection to a server that is not named by its address.
