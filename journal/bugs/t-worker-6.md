# A job was killed for memory while its children exited one by one

Found by a tester, a model, who forked 48 children that shared 400 MiB, and let them end 20 to 50 ms apart.

**How it showed.** A job that held 473 MiB was killed for using 572.

**Cause.** Shares are read in turn, so a child that exited after its turn was counted again in the later ones. Counting twice mends one exit, but not a run of them.

**Fix.** After the count, each share is lessened by what its process has let go of since. What is left of a page's shares then adds up to one page at most. The second count is gone.

**Test.** `MemoryUseTest`. **Cost.** Two more small reads for each process in an exact count. A process that ends during a count is not in it.
