# load-5: a wide step stopped renewals

Six sweeps of `0-1999999999:200` kept every partition from its leases for 25 s. Each replica of each partition added ten million
indexes one by one, and then walked 2.6 million pages to find its share.

New sweeps and selectors may touch, with steps, no more pages than the largest sweep without one: over 1,562,500 stepped indexes
must lie within 100 million numbers. For what is allowed, and what old entries hold, long ranges are appended in order, and a
share is cut with one mask for each 65,536 indexes. The sets are the same, so old entries replay alike. See `IdsTest` and
`SweepTest.aStepThatWouldKeepPartitionsFromTheirLeasesIsRefused`.

The cost is that refusal, which names the way out: a smaller step, and a multiplication in the job.
