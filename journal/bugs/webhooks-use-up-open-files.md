# Webhooks used up the files of full servers, and they halted

limits-5, found by a model that tested the limits.

**How it showed.** Three servers held all the connections that 2,048 files allowed, and 24 webhooks led to a receiver that hung. They halted with "the store could not flush: Too many open files".

**Cause.** A server could hold 64 sockets for each of 64 webhooks, and its reserve of 1,024 files counted none. The store's requests and the peers' strangers were not counted either.

**Fix.** `OpenFiles` lists all that opens files, each by its own bound. Posts hold at most 128 sockets, and 32 idle ones. Each webhook may always have one post open, so receivers that hang hold up no other (`RationedPoster`).

**What is left.** A flush that finds no file still halts the server. Under a limit of 1,962 files a server takes a quarter of them for connections, which leaves less than the whole reserve.
An earlier store's requests have a bound of their own, which is not counted.

**Cost.** The reserve is 1,472 files, so a server has 448 fewer connections. While several receivers hang, each one's events are tried more slowly.

**Test.** `WebhooksTest.manySilentReceiversHoldNoMoreSocketsThanAreSetAside`.
