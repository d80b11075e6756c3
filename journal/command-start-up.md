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

The cache holds no adapters. They are machine code for one processor, and a release's caches move to others. What they would gain was not measured.

picocli's classes are Java 5 bytecode, which the cache leaves out. They cost about 0.1 s, the largest part left.

A later profile found a fifth of the main thread's time in its first logger, which opens all 111 jars in search of a back
end. That, protobuf's descriptors and the formatters now start on other threads: 0.37 and 0.34 s became 0.33 and 0.33 s (means
of 12, on a busy machine, so the gain is near the noise). Mapping the cache at a fixed address, and compiling later, gained nothing.

Rewriting picocli's classes as Java 8 bytecode, with the JDK's class-file API, lets the cache hold them: `status` went from 0.20 to
0.16 s, and `submit` from 0.22 to 0.17 s (medians of 12, on five cores with no other work). We left it out at first, since a release would carry an
altered library. The build now does it, for [the worker's sake](worker-footprint.md#cpu-until-the-first-job). picocli's licence, Apache 2.0, allows that
if each changed file says so. So each class carries a notice in an attribute, and the jar and the archives have a `NOTICE`.

A wrong turn: training at first ran its stand-in server in the same JVM. Every cached class is linked at every start, so
once the stand-in made certificates, each command verified Bouncy Castle's signed jar, for about 0.1 s. It now has a JVM of
its own.

## Results

Three million jobs as JSON Lines first took 31 s of the client's CPU and 1.1 GB, because pages of 10,000 parsed jobs
outlived young collections. Keeping a page as bytes and parsing each job in its turn, and caching what the JSON writer asks
of descriptors, gave 15 s and 235 MB.

That left about 190,000 jobs a second. We blamed the client twice before profiling the server:

| Change | JUnit, 3 million jobs |
|---|---|
| Three stripes, one page ahead | 14.7 to 15.9 s |
| Six stripes, three pages ahead | 13.2 to 14.3 s |
| Jobs laid out on three threads | 14.7 to 15.8 s |
| Jobs cross the front as bytes | 9.4 to 10.5 s |

The front's one loop had parsed every job, only to sort it by its index. Pages that wait also outlive young collections, and the
serial collector then lets garbage fill the whole heap: 1.1 GB, until the survivor spaces were made large enough for them.

## Reruns

The client used to fold a sweep and its reruns, which meant listing every job of each rerun: 2.4 s with one of 250,000. A rerun is
laid out like its original, so each partition now folds its own part with a few operations on bitmaps, in 0.3 s for the whole command.

## Rows

Servers need a table's digest before its first row. Reading the file twice would rule out pipes, and let it change in
between, so checked rows wait in a temporary file instead.

Nothing about a file is guessed. 117 variants of two samples, as spreadsheets and people save them, showed two silent
surprises, a row of totals and a row of units. 201 variants of four more showed stray spaces and error cells such as `#N/A`.
Each may be meant, so each gets a warning and is kept.
