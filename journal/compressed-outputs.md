# Compressing outputs at the worker

## The problem

In `release-day.toml` an output is 3 KB on average, and every replica writes it to its log and then to its store. The store already compresses with LZ4, so
compressing earlier might have gained nothing, and every reader would pay to expand.

## Measured

`release-day.toml` at a tenth for 65 s, with no faults, and with jobs shortened so that 150,000 ended. Three servers, with readers and followers. Two runs of each, in turn, on a busy
host: the bytes repeat to 1%, but the CPU is rough.

| For each server | Plain | DEFLATE at the worker |
|---|---|---|
| CPU | 139 s, 193 s | 119 s, 163 s |
| Bytes written, to disk and network | 932 MB | 534 MB, 538 MB |
| A record, as the store is given it | 3,026 bytes | 759 |
| A record, as stored | 949 bytes | 761 |
| The same, if the store used Zstandard | 651 bytes | 761 |

The stored sizes are of the records alone, copied from one server into an empty store with the same settings.

## The choice

DEFLATE stays. It saves a fifth of a record's space, but its real gain is in the log, which nothing compressed. We had expected a tie, from taking the median output of 1 KB
for the mean.

Zstandard in the store would keep records smaller still. It would spend the CPU of every replica, where this spends one worker's, and would leave the log as large. We did not run it.

The JDK's `Deflater` needs no library on a worker, and every language has one. Outputs under 256 bytes go plain. The front expands each output once, to refuse one that is
broken or over the limit. Pages of results are bounded by their expanded size.
