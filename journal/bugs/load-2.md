# load-2: a Java client never recovered after a rush

A server leaves a heavy connection unread. The client went on writing to it, and after three seconds cancelled each attempt and
wrote another. So the server only ever reached attempts that had been cancelled: it saved their jobs, and nobody learned the IDs.

A call now has at most one attempt at each server, and takes its answer however late. At most 1,024 quick changes and as many
quick reads are unanswered at one server. The rest wait in the client, and are withdrawn if another server answers. An attempt
that lost the race keeps its place until it is answered, since nothing else shows that the server has read it. One that gets its
turn in the last tenth of the call's time is not sent, or a lasting overload would again have every answer come just too late. The
second attempt after one second of silence remains.

Test: `BacklogTest`. Cost: one client with one server has at most 1,024 quick calls of each kind under way.
