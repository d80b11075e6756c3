Open. The same bug as [outages-8](outages-8.md),
found in the simulation.
