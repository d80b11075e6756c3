# lead-sparse-indexes: one round of grants could start many sweeps of scattered indexes

A lead of the models that searched 0.2.0 for bugs.

Shown in a partition: a sweep whose indexes lie in 30,000 stretches takes megabytes from its first grant, and one entry started
any number of them, before any server could hear that memory was short.

The first grant of a batch now counts its stretches toward the 8 MiB that one entry may grant. See
`MemoryTest.oneEntryStartsOnlyAFewSweepsOfScatteredIndexes`. It costs the entry format 4.

**That was not enough** (inherited-52). A real server with 256 MiB died for lack of memory when eight calls asked for jobs of 150 such sweeps.
All its partitions could reach that bound at once, and the estimate that pauses grants left out the two objects of each stretch, which are most of such a set.
The partitions now share the bound, and the estimate has those objects. The first alone only put off the death. See `MemoryTest.eachOfManyPartitionsStartsFewerAndSaysWhatTheyTake`.
