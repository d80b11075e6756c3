# A refused worker never exited

Found by the models that searched 0.2.0 for bugs.

The same bug as [fleet-8](fleet-8.md).
