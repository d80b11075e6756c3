# gates-7

The same bug as [outages-1](outages-1.md).
