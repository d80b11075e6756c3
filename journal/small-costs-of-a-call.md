# The small costs of a call

After [bare Netty](bare-netty.md) and [the tick](one-tick.md) the profile is flat. These were found by profile and by reading. Shares are of the servers' CPU under `release-day-short.toml` at x0.5.

| Change | Cost before | By itself |
|---|---|---|
| Followers of one scope take their turns together, and share equal queries that were asked after they began | 70 µs a result, with five followers of each queue | 37 µs, in one run. A lone follower gains nothing |
| JSON was read into padded lengths, so each lone job failed the check for canonical bytes, and was parsed and written again | | Not seen: 402 µs before, 411 and 396 after |
| The token table's bytes were compared at each look-up, once the directory had been replaced by an equal one | 0.4% | Not measured apart |
| Buffered writes are hashed, and a table is sorted only when it is scanned | 1.7% | 0.8%, at x1 |
| Positions are listed without streams | 1.1% | 0.4%, at x1, where as many are issued |
| A harness's variables are tried in their last order before they are sorted | 0.5% | 0.2%, at x1 |
| A written batch of single jobs stays in memory, and 2,048 batches may, not 256 | 2% of a submission | Not measured |
| A listing skips the look-up that misses at each group; enums and whole placeholders are printed without copies | Servers 33 s of CPU for 3 million results | 29 s, on crowded cores |

## Where it stands

`bench/campaign/calls.sh`, one run each, in µs. Like runs differ by a tenth. Its 1,500 machines are too few for the tick.

| | Submission: frames | gRPC | JSON | Read: frames | gRPC | JSON |
|---|---|---|---|---|---|---|
| Before bare Netty | 347 | 465 | 493 | 130 | 179 | 192 |
| At 2cad1db4 | 327 | 329 | 396 | 105 | 122 | 136 |
| Aim | 300 | | 350 | 100 | | 130 |
| Floor | 130 | | | 35 | | |

Of a submission, sockets and TLS take 12%, compaction 12, waking threads 10, the job's split and checks 8, the log 7 and the key's look-up 6.
Of a read, sockets and TLS take 22%, waking threads 17, and RocksDB 15.

`delete --queue` of 500,000 cancelled single jobs took 1.6 s in one run, with no change for it.
`results` of 3 million took 11.5 and 10.7 s on ten cores of a busy host, just after the servers' start, and `export` 11.7 s. The aims are 6 and 8.
The command needs 23 to 27 s of CPU, or 43 with compression, and the servers about 30, so we took both to be short of cores. [They were not](downloads.md). Eight threads in place of four showed no clear gain.

## Not built

- **A cheaper look-up of a new key.** RocksDB's part is 2% of a release day. A filter in the heap would need all 147 million keys, and a scan at each start. For followers to trust the leader, it would have to know the keys in entries that it has yet to apply.
- **Reads off the applying loop.** They are a quarter of that loop's work. Moving them saves no CPU, and every structure that they read has one owner.
- **Smaller pages of commands.** A read of a job that came in a batch unpacks a page of 64 commands, which is 3%. That is a stored format.
