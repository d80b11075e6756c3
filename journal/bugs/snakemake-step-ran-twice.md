# After a minute of lost replies, a Snakemake step ran twice at once

Found by a model that tested the clients and connectors (connectors-6).

**How it showed.** The workflow passed with the output of two jobs mixed.

**Cause.** `submit` gave up after 60 s, though its job was saved, and Snakemake submitted another.

**Fix.** `_outages.outlast` repeats a submission under one key for as long as it may have been saved. The Executor had the same fault, and uses it too.

**Test.** `test_a_step_is_submitted_under_one_key_until_an_outage_is_over`, `test_a_call_runs_once_and_is_answered_though_replies_and_the_store_are_lost`.

**Cost.** With no server to be reached they wait until interrupted, and say so once a minute.
