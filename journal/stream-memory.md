# Bounding the memory of workers' streams

## The problem

Single calls were charged to a budget before their bodies were read, but a stream passed the door once. Each could then hold a message
of 8 MiB, and 4 MiB more in its HTTP/2 window. With a heap of 128 MiB, 300 streams that each sent a checkpoint of 1 MiB a second
exhausted a server's direct memory within 15 s, and it halted.

## Options

| Option | Verdict |
|---|---|
| Stop reading while there is no room | The bytes wait in each connection's buffers instead, and nothing bounds their sum |
| Smaller windows | They slow every upload, and 40,000 half-read messages are still too many |
| Skip a message's reports and keep the rest | It needs a parser of its own for half-arrived messages |
| **Read at once, charge each message, and end a stream that finds no room** | Chosen. A worker already resends what a broken stream left unanswered |

A renewal used to ride with up to 1.25 MiB of reports, and would have been lost with them. It now goes ahead in a message of its own, and a
refused stream stays open for 250 ms to carry the answer.

## Result

The same server then outlived three floods of 20 s, one after another, with a peak of 498 MiB resident: 300 streams of 1 MiB messages, 100
of 7 MiB, and 200 of 40,000 empty reports. The last kind is small on the wire and large once parsed, so it is refused by its count.

Leases with large checkpoints pile up the other way, if workers are slow to take them. That has a limit too, of a third of the heap's size.
It is high because dropping a worker loses the leases on their way to it.
