# Test cases, and comparing two sweeps

In a trial of 0.3.0, a simulator printed `not ok 2 crc`, exited with 0, and passed. Five cases in a job showed as one. A comparison of two nights by hand
took three flaky tests for new failures.

## Who reads a report

The worker does, between the command's exit and the storing of its files. Reading it along with the upload would have been less code. But an upload can wait
out an outage, and until then the attempt is a pass that lacks its files, which runs again if the machine goes. A flaky failure would be erased.

Three rules keep an unread report from passing:

1. A job's shape says that it has reports, and only a worker with that ability gets it. The real 0.3.0 worker got none, and its server refuses the setting.
2. Until the reports are read, the worker's own verdict lacks its files, so a shutdown hands the job back.
3. The partition fails any pass that comes without passing cases: see `CaseVerdicts`. A refusal would have had a faulty worker lease the job for ever.

## Stale reports

| Option | Why not, or why |
|---|---|
| Remove what matches before the start | `junit:*.xml` would remove a shipped `config.xml` |
| Ignore every old file | A board's clock may say 1970. Its failing report, copied with its time, would be ignored beside a passing one |
| **Ignore only what Squall itself laid there, and fail the job for any other old file** | Chosen. A wrong guess costs a run, never a verdict |

Shipped files are dated one second before the folder, so that no write can leave their time. A resumed job may unpack reports as old as its first attempt.
A job that copies an old report without its time cannot be told from one that wrote it.

## A skip never erases a failed case

Real pytest jobs failed a case, and then skipped, `xfail`ed or omitted it. All passed, by a rerun or by a retry.

| Option | Why not, or why |
|---|---|
| Compare counts | Skipping the failed case and running another leaves them equal |
| Compare names in the partition or in `Fold` | Past 8 KiB, the passed cases are only in the store |
| **The lease names what failed, and the worker fails each such case that it has not passed** | Chosen. The later run itself fails, so no gate, dependant or export needs a rule |

Names take at most 2 KiB. Past that, a digest stands for all the cases that ran. A rerun that fails while another runs is in no lease, so the partition fails a pass that was not held to it.
A first version held a rerun only to results, and passed one whose original had failed the case in an earlier attempt.
Some "cases" exist only when they fail: pytest's module that cannot be imported, and its second entry for a teardown. Nothing could clear those, so the reader marks them.

A job that skipped all its cases counted as passed, so `compare` called it fixed. It is now skipped.

## What the tools write

The samples beside `ReadersTest` came from the real tools.

- CTest writes a test whose program is missing as `<skipped>`, though it counts it as failed.
- GoogleTest writes a failed `TearDownTestSuite` as a case with no name, in a suite that says `failures="0"`. As a case it would go "missing" once mended, so it is a problem of the report.
- pytest writes a test twice if its teardown fails too.
- `prove -v` ends each program with a bare `ok`, which is also valid TAP. For a program that was killed after its last case it prints "All 1 subtests passed".

Variants of the samples found two misreadings, both in TAP: trailing spaces hid `prove`'s names of programs, and bare carriage returns joined lines. Colour codes failed a good report. All are mended.
XML is read by the JDK's StAX parser, whose limits on entities are turned off, since they count `&lt;` and no other entity is expanded.

**A wrong guess:** that a failed case would take the path of a failed exit. It took that of a missing output, which is final. With one broken machine of two,
10 jobs of 24 failed and nobody doubted it. Now `Blame` treats it like an exit. `squall reproduce` also passed such jobs at first.

## Where sweeps are compared

| Option | Outcome |
|---|---|
| In the command alone | Not built. Python and the dashboard would each need a copy, and would download 6 million jobs |
| In a server, from the usual listing | 22 s. `--cases` works so, since it must read results |
| **In a server, from a scan that reads only rows and bitmaps** | 3.5 to 4.6 s |

`Comparison` is written once, against `Side`. The command runs it itself when given an export.

A test is [124 bits of a hash](bugs/two-tests-shared-a-hash.md) and one packed word. The figures below are from when it had 64.
The table may take a sixteenth of the heap, and with more tests the sweeps are read again for the rest of the hashes. Names are read only for the page that is asked for.
A page token holds a digest of the differences, so another server can carry on, and a waiver between pages gives an error.

## Figures

Three servers of two cores each, just restarted. The sweeps have 3 million rows in opposite orders, and 44,171 tests are listed. `bench/campaign/commands.sh PORT 3000000 compared` makes the same data.

| Comparison | Seconds | The command's MiB | Servers' peak MiB |
|---|---|---|---|
| Jobs | 4.6, 3.5, 3.7 | 102 | 1,960, from 632: mostly garbage, with a heap of 6 GiB |
| Jobs, with heaps of 768 MiB | 7.2, 6.1, 5.9 | 101 | 902 |
| Jobs, `--json` | 7.1, 7.0 | 222 | |
| `--cases`, though these jobs have none | 21.9 | 102 | |
| Two exports, each of 4.8 GB of JSON, in gzip | 74 | 644 | |
| The same, passing over the fields that it does not need | 56 | 630 | |

Exports were bound by parsing JSON into messages, one thread for each. They are now [parsed in blocks](downloads.md#exports).

With 3,000 real jobs of 1,000 cases in each sweep, on ten shared cores with a folder as the store, `--cases` took 5.5 to 7.1 s, or 7.0 to 8.0 s with small heaps.
`results --cases` took 8.6 s, JUnit 9.6 and an export 10.2. The worker peaked at 179 MiB.

Those three fetched one job's list at a time. They now fetch up to 16, or 4 MiB. For 1,000 jobs of 300 cases, on crowded cores with a folder as the store, `results --cases` went from 3.7 to 4.6 s
to 2.0 to 2.2 s (three runs each, in turn), and an export from 3.2 to 1.8 s (one run), with the same memory. A distant store should gain more, and was not tried.
