# Rare waits that the long simulation found

The short simulation passed. Of 32,657 further seeds 15 failed, all in `RECOVERS`: nothing was lost, but the run never ended.

| Seeds | Cause | What was done |
|---|---|---|
| 12, such as 35000192 | The test. With 40 to 80 KiB for waiting jobs, the pipelines' builds filled it, and each waited to submit its test before it ended its build | A pipeline that is refused for memory ends its build first. Skipping those seeds, as is done for a limited backlog, would have tested less |
| 34012471 | The product. During a move a leader heard one of its three other voters, and they all heard it. The library keeps a leader in office with two of four, but we commit only with three | `Quorum` stops vouching for a leader that has lacked a true majority for 5 s |
| 33009977 and 34013130; later 40000371 and 40011743 | The product. One server is cut off or paused, another's process is killed and restarted, and the partition waits for the first | [Incarnations replaced tickets](incarnations.md) |
| Later 29505912 and 34507397 | Both. The last read asked for over 32 MiB of jobs, and was refused as documented. But a caller cannot know the size beforehand | The Java client halves such a read. The simulation fills each call up to the limit, and still takes any refusal for an error |

The planted bug `lease-clock-runs-in-outage` was first caught by seed 43,170, past the 20,000 that `plant-bugs` tried by default. It now tries 100,000.

## With incarnations

[Incarnations](incarnations.md) mended the last row. The runs after that found these:

| Found by | Cause | What was done |
|---|---|---|
| 52002675 and four more | The product. Queues' settings filled the part of the memory that a sweep with settings by row may use | A submission is taken whenever nothing waits or runs |
| 52016542 | The test. Results that are withheld for a second, under a cap of 2, outlasted its patience | Such runs get that time, but only while jobs go on ending. Half the speed would now pass there |
| 63004696 | 4,285 jobs passed through a small pool at 14 a second, and 70 were left after 300 s | **Nothing.** It looks like the test's limit, and more time would only loosen it |
| 61000969 | Several spread sweeps ran one job at a time, at two a second, and 542 jobs were left after 1,370 s | **Nothing,** likewise |
| The audit, and no seed | The product. Two of five restarted with their marks, and the rest were declared lost. The one that was not chosen kept its mark, so it told the other no incarnation, and both waited for good | A stranded replica gives up its mark, as a reboot would have it do. The model was not run again |
