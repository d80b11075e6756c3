# A refused worker never exited

The same bug as [fleet-8](fleet-8.md).
