# command-2: a forked Python client got other processes' answers

Found by the models that searched 0.2.0 for bugs.

A child inherited the client's idle connections, so several processes read from one socket. The child now closes its copies after
the fork, with no shutdown, and starts with an empty batcher. Jobs that were waiting are the parent's to send.

Test: `test_a_forked_child_shares_no_connection_with_its_parent`. It costs nothing.
