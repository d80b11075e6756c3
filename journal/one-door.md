# One door for gRPC and JSON

## The problem

Both must refuse the same things with the same words, JSON must work with a bare `curl -d`, and no request may exhaust a
small heap. Armeria can transcode JSON itself, but we need the body in our own hands before it is parsed, and we ignore the
Content-Type. So each method gets two routes behind one `Door`, and JSON is parsed by protobuf's `JsonFormat` and given to
the handler that gRPC uses. The routes still come from the `.proto`. Armeria's transcoding was not tried or timed.

## What went wrong

Bodies were first charged to a budget as their parts arrived, and gathered by Armeria. Forty clients sending 7 MB each ended
a server with a 128 MiB heap within half a second. Three things changed together: a declared length is charged before any
byte is read, the parts go into one array that is parsed without a copy as text, and the charge lasts until the body has
been parsed even if its sender has left. The same flood then got 429s, and the server carried on.

Bytes are not the whole cost, since two on the wire can become an object. Large requests have their values counted first.

## The cost of a stream

A stream passes the door once. One server told to use 8 cores, with a 1 GiB heap, answered 50,000 empty renewals a second on
10,000 connections at 37 to 43 µs of CPU each once warm, front and kernel included, in 560 MiB of resident memory.
