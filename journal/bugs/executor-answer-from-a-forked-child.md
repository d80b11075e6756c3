# A call's forked child overwrote its answer

Found by a model that tested the clients and connectors (connectors-12).

**How it showed.** Calls that returned `False` gave the value `SystemExit(0)`, which is true.

**Cause.** Whichever process came back from the call wrote the answer.

**Fix.** Only the first process answers. Any other keeps its own exit code.

**Test.** `test_a_forked_child_gives_no_answer_and_awaits_none`.

**Cost.** None.
