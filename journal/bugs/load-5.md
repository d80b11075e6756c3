# load-5: a wide step stopped renewals

Found by the models that searched 0.2.0 for bugs.

Six sweeps of `0-1999999999:200` kept every partition from its leases for 25 s. Each replica of each partition added ten million
indexes one by one, and then walked 2.6 million pages to find its share.

In new sweeps and selectors, over 500,000 stepped indexes must lie within 32 million numbers. For what is allowed, and what old
entries hold, long ranges are built from copies of their repeating stretches, and a share is cut with one mask for each 65,536
indexes. The sets are the same, so old entries replay alike. See `IdsTest` and
`SweepTest.aStepThatWouldKeepPartitionsFromTheirLeasesIsRefused`.

A span of 100 million was tried first. With three servers on four busy cores, six sweeps of `1-100000000:10` still held renewals
up for 7 s, and six of `1-20000000:2` for 1.1 s. The cost is the refusal, which names the way out: a smaller step, and a
multiplication in the job.

The manual and the changelog kept the first limit, until a tester, a model, was refused a sweep that they allowed.
Another found that `--dry-run` accepted such a range. `DryRunTest` shows that it no longer does.
