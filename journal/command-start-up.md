# Starting a command quickly, and streaming results

## Start-up

A simple command should return in 0.4 s. With the JDK's ahead-of-time cache, made at build time from a run through the
everyday commands, `status` still took 0.42 s. A log of class loading showed why. All figures are means of 10 to 15 runs
against a stand-in server, on a lightly loaded machine.

| Change | `status` |
|---|---|
| The cache alone | 0.42 s through the launcher, 0.39 to 0.41 s without it |
| Without class linking; with only the client's jars; without bytecode verification | no clear gain |
| No replay of the training's compiler profile | 0.35 s |
| And one compiler thread | 0.31 s |
| A classic shared archive instead | 0.31 to 0.34 s |
| The cache, those two flags, picocli first on the class path, gRPC loaded on a second thread | 0.30 s through the launcher |

picocli's classes are Java 5 bytecode, which the cache leaves out. They cost about 0.1 s, the largest part left.

A wrong turn: training at first ran its stand-in server in the same JVM. Every cached class is linked at every start, so
once the stand-in made certificates, each command verified Bouncy Castle's signed jar, for about 0.1 s. It now has a JVM of
its own.

## Results

Three million jobs as JSON Lines first took 31 s of the client's CPU and 1.1 GB, because pages of 10,000 parsed jobs
outlived young collections. Keeping a page as bytes and parsing each job in its turn, and caching what the JSON writer asks
of descriptors, gave 15 s and 235 MB.

Formatting batches on other threads showed no gain that could be told from noise on a busy machine (18.1 and 10.3 s for
1.5 million jobs before, 13.1 and 10.7 s after), so it was left out. About a third of the profile is still protobuf's
reflection, which a writer made for `Job` alone would save, at the cost of stating the schema twice.

## Rows

Servers need a table's digest before its first row. Reading the file twice would rule out pipes, and let it change in
between, so checked rows wait in a temporary file instead.

Nothing about a file is guessed. 117 variants of two samples, as spreadsheets and people save them, showed two silent
surprises, a row of totals and a row of units. The first now gets a warning; the second cannot be told from a job.
