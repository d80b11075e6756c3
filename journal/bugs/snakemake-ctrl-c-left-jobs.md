# Ctrl-C in Snakemake left hundreds of its jobs

Found by a model that tested the clients and connectors (connectors-10).

**How it showed.** 199 to 320 of 500 jobs stayed queued.

**Cause.** Jobs were cancelled one after another, and Snakemake kills that command after 2 s.

**Fix.** A process of its own cancels them, newest first and 16 at once, and outlives the command. A submission that Ctrl-C cuts short is repeated there to learn its ID, and cancelled.

**Test.** `test_cancels_go_on_after_their_command_has_returned`.

**Cost.** That process can outlive Snakemake while servers are silent.
