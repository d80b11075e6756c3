Found by the models that searched 0.2.0 for bugs.

The same bug as [outages-8](outages-8.md),
found in the simulation.
