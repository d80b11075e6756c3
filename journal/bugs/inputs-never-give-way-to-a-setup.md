# Unused inputs never gave way to a setup or an image

deckhand-3. Found by a model that tested the worker.

**How it showed.** On a disk that was smaller than `--cache-size`, a large setup failed for lack of space again and again, beside inputs that no job used.

**Cause.** A failed setup made room only by removing other setups.

**Fix.** It removes unused inputs too, and then tries once more.

**Test.** `test_worker_room`: `test_unused_inputs_give_way_to_a_setup`.

**Cost.** A setup that fails for another reason also empties the cache, if that holds more than the disk has free.
