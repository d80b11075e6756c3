# gates-7

Found by the models that searched 0.2.0 for bugs.

The same bug as [outages-1](outages-1.md).
