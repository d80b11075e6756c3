Found by the models that searched 0.2.0 for bugs.

A disk that failed every write, with 72 GiB free, was called full, and the status promised that room would mend it.

The pulse now carries the cause of any failure to write other than a lack of room, and the status gives that. The server hands over as it
does when full.

Test: `DiskTest.aFailingDiskIsNotCalledFull`.

Cost: one field in peer protocol 4. Java gives only the error's text, so where the C library's messages are translated a full disk is
reported as failing, with that text.
