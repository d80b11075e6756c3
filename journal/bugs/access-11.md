# access-11

Found by the models that searched 0.2.0 for bugs.

The same bug as [outages-3](outages-3.md).
