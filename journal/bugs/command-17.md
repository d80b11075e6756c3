Open. A running job that is cancelled keeps none of its output. The cancel ends the attempt before the worker hears of it, and the servers take no report for an attempt that has ended.
Keeping it needs a new rule for how a report applies, which was not tried. `--finally` can upload `SQUALL_OUTPUT`.

# Other small faults, which are mended

- `--skip-lines` on a large file with CRLF gave "Mark invalid". The skipped line's LF counted against the reader's mark, which is now one longer (`EachFileTest.aTitleIsSkippedAboveALargeFileFromWindows`).
- Java reads `TZ=GMT+3` as ahead of Greenwich, and the system as behind, which moved `--deadline` by six hours. The command now reads it as the system does (`InvocationTest.aTimeZoneMeansWhatItDoesToTheSystem`).
- Python's `submit_async` put the jobs of all queues in one call, so a full queue failed another's job, or kept all senders busy. Each queue now has its own calls, at most four of 32 at once, and queues take turns (`test_a_full_queue_neither_fails_nor_holds_up…`).
- Python's `skip_on="77"` meant 7 and 7. Text is now refused there and in `retry_on` (`test_exit_codes_as_one_string_are_refused`).
