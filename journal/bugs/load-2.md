# load-2: a Java client never recovered after a rush

Found by the models that searched 0.2.0 for bugs.

A server leaves a heavy connection unread. The client went on writing to it, and after three seconds cancelled each attempt and
wrote another. So the server only ever reached attempts that had been cancelled: it saved their jobs, and nobody learned the IDs.

A call now has at most one attempt at each server, and takes its answer however late. At most 512 quick changes and as many quick
reads are unanswered at one server. The rest wait in the client, and are withdrawn if another server answers. One whose turn comes
after half of the call's time is not sent, or a lasting overload would again have every answer come too late. The second attempt
after one second of silence remains, but behind a full window it must be earned, as a repeat after a refusal is.

An attempt that was sent keeps its place until it is answered, even if its call has ended, since nothing else shows that the
server has read it. At first a call that gave up freed its place, and clients that give up after 5 s filled the socket as before.

Test: `BacklogTest`. Cost: one client has at most 512 quick calls of each kind under way at a server, and a quick call that is
given up is not withdrawn there.

**That was not enough.** When all cases were run on the merged code, this one failed in 3 runs of 3. Three hundred clients' windows still lay unread in sockets, and a server took 32 calls from each every 8 s, so
every answer came after its attempt's 30 s. The server now refuses the changes that piled up during a pause of over 2 s, as it does reads since [load-4](load-4.md). The case then gave about 2,200 IDs a second.
`LoadSheddingTest.submissionsThatWereLeftUnreadForLong…` shows it. It costs those refusals' time, and only in a lasting overload.
