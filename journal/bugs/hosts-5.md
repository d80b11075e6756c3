# hosts-5: wall clocks decided which actions an export lists

Found by the models that searched 0.2.0 for bugs.

An action on a queue was listed for a sweep if its time was later than the submission's, by the clocks of two servers. With those
a minute apart, an export lacked its sweep's cancel, or had one that never touched it.

Such actions are recorded in partition 0. Each now takes its place in that record to every partition, in its last slice or its
policy's notice, and a new batch notes how far its home has got. So the order of the home's log decides. See
`ActionOrderTest`.

It costs the entry format 4, and a few bytes for each batch. Clocks still decide if both the action and the batch are of an
earlier release, and still order the actions of different partitions within the list.

A home keeps one figure for all queues. So at first an action was left out for a sweep that came between its failed call and its repeat, if
another action had passed meanwhile; and so were the first few after partition 0 had gone back. In both, an action arrives with a place that the figure has already passed.
A partition now notes each such action with its last batch at that moment, and it is listed for all batches up to that one. A figure for each queue would have mended neither
when both actions are on one queue. See `ListedActionsTest`. It costs the entry format 5, a key of 17 bytes for each such action, and one more query for a list.

The first case exports a sweep that has not ended, so since [gates-1](gates-1.md) it needs `--allow-unfinished`. With that it holds.

A tester, a model, saw by reading that only the home's order counted. A spread sweep that is submitted while an action on its queue is under way may come after it at its home, and before it in another
partition. That part's jobs were changed, but the action was not listed. A part that arrives now raises its partition's figure to its home's, so such an action is out of turn there and is noted like the others.
The part takes a serial number to mark its place among those, and a list asks every partition. A figure for each part would have listed an action that failed for sweeps that it never touched.
See `ListedActionsTest.alsoForASpreadSweep…`. It costs the entry format 6 and 11 bytes for each part.
