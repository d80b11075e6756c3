# fleet-4

The same bug as [outages-2](outages-2.md).
