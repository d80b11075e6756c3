# A queue's count does not wait for notices

A lead of the models that searched 0.2.0 for bugs.

Dismissed by reading, and not run again. A sweep's submission is answered only once every partition has its share, which the planted bugs `sweep-answered-early` and
`notices-not-awaited` guard. So a `wait --queue` that starts after the answer counts the whole sweep.

It can see part of a sweep whose submission has not been answered, but it could as well have ended before that sweep came. Partitions are counted at slightly different moments, so one count could miss what a job submits just before it ends;
`wait` therefore counts again after it has seen the end. To gate on a sweep, wait for its ID.
