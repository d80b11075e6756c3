# worker-9: Java's `Checkpoints.save` tore under two threads

Found by the models that searched 0.2.0 for bugs.

All saves wrote to one draft file. Each now has a draft of its own, and threads take turns in the order in which they came, so an
older save cannot land last.

Test: `CheckpointsTest`. Cost: a save waits for the one before it.
