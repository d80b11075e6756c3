# access-11

The same bug as [outages-3](outages-3.md).
