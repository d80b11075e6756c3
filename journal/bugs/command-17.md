# A cancelled job kept none of its output

Found by the models that searched 0.2.0 for bugs.

The cancel ends the attempt before the worker hears of it, and the servers took no report for an attempt that has ended.

Once the job is gone, the worker now sends its last KiB in a release that is marked `cancelled`. That is refused like any other, so old servers and the fence are as they were. But if its epoch is the one that was cancelled,
the text is stored beside the job's record, and shown as that attempt's `detail`. The first text stays.

Tests: `faults/test_worker_output.py` and `LeasesTest.aCancelledAttemptKeeps…`. Cost: one report for each running job that is cancelled and has printed something. The output shows only after
the worker has stopped the job, so an export that is taken before then lacks it.

Seed 71001226 then failed: the output arrived during the simulation's last read, which must equal the truth as it is afterwards. The check was wrong, as that read was sound when it was made.
A read that such output overtakes is now made again, and compared as strictly.

# Other small faults, which are mended

- `--skip-lines` on a large file with CRLF gave "Mark invalid". The skipped line's LF counted against the reader's mark, which is now one longer (`EachFileTest.aTitleIsSkippedAboveALargeFileFromWindows`).
- Java reads `TZ=GMT+3` as ahead of Greenwich, and the system as behind, which moved `--deadline` by six hours. The command now reads it as the system does (`InvocationTest.aTimeZoneMeansWhatItDoesToTheSystem`).
- Python's `submit_async` put the jobs of all queues in one call, so a full queue failed another's job, or kept all senders busy. Each queue now has its own calls, at most four of 32 at once, and queues take turns (`test_a_full_queue_neither_fails_nor_holds_up…`).
- Python's `skip_on="77"` meant 7 and 7. Text is now refused there and in `retry_on` (`test_exit_codes_as_one_string_are_refused`).
