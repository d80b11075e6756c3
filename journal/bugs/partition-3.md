Found by the models that searched 0.2.0 for bugs.

A batch of 100 million jobs had one stored value of 87 MB. A snapshot put it in one message, over the network's limit, and each leader that
tried stopped.

`Pieces` now sends a large value a mebibyte at a time, within the snapshot's window and rate, and the receiver joins it. Sending an
oversized message still stops a server: nothing can now build one, and dropping it would turn such a bug into a silent hang.

Test: `SnapshotTest.aValueLargerThanAnyMessageArrivesWhole`.

Cost: one field in peer protocol 4. Both ends hold the value on the heap while it travels.
