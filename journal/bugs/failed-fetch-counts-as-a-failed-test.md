# A failed fetch counted as a failed test

deckhand-9. Found by a model that tested the worker.

**How it showed.** A job's first fetch found the disk full of unused inputs. Its one true run then skipped itself, and was failed for that. A pass was marked flaky.

**Cause.** The servers take a hand-back in doubt for a failure unless it has exit code 0. The worker set that code only for a command that could not be started.

**Fix.** It sets it for every attempt that never ran.

**Test.** `test_worker_room`: `test_a_fetch_that_found_the_cache_full_is_no_failed_test`.

**Cost.** None.
