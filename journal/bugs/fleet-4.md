# fleet-4

Found by the models that searched 0.2.0 for bugs.

The same bug as [outages-2](outages-2.md).
