# lead-sparse-indexes: one round of grants could start many sweeps of scattered indexes

A lead of the models that searched 0.2.0 for bugs.

Shown in a partition: a sweep whose indexes lie in 30,000 stretches takes megabytes from its first grant, and one entry started
any number of them, before any server could hear that memory was short.

The first grant of a batch now counts its stretches toward the 8 MiB that one entry may grant. See
`MemoryTest.oneEntryStartsOnlyAFewSweepsOfScatteredIndexes`. It costs the entry format 4.

**Left,** as inherited-52. That bound is for one partition, and [all of a server's can reach it at once](../memory-bound.md). This is from reading: nobody has tried to overrun a heap so, and it has no test.
