# A quicker build and selftest

A first `./squall demo` waited about three minutes for its build, and CI took 26 minutes on 32 cores. The aims were 90 s and
15 minutes, with no check dropped or loosened.

Every figure here is from one run on a 32-core machine that others were also using, at a load of 20 to 180. So trust the
CPU seconds more than the elapsed ones.

## The build

`protoc` generates 524,000 lines, three times what people wrote. They were compiled with the module that owned them, in a
new JVM for each module, and with Error Prone loaded.

The table gives the CPU seconds of Maven's share of `./squall`. Each row adds one change to the row above.

| Change | First build | After a change in `core` |
|---|---|---|
| Before | 191 | 110 |
| No Error Prone or NullAway in the build | 97 | 56 |
| Generated code in modules of its own | 111 | 43 |
| Compiling in Maven's own JVM, with only the quick JIT compiler | 51 | 21 |

The first `./squall --version` fell from 159 s to 63 s. Training the start-up caches takes 24 of those. Downloading
Maven's 249 MB from a nearby cache added about 10 s.

- **We expected most from the new modules, and got least.** They even cost a first build more, while each module started a
  compiler of its own. The larger cost was warming up a JVM for each module. Maven forks whenever a toolchain is
  selected, so now it selects one only when it is not itself running on JDK 25.
- **The `.proto` files stay with their modules,** and the modules in `messages/` point to them. The price is that the package
  `squall.api` lies in two jars, which the class path allows and the module path does not.
- **Lint is a check of its own,** `tools/Lint.java`. A switch in the build had a trap: Maven took classes that were compiled
  without lint for up to date, so the next check linted nothing. The tool reads the compiled classes instead, so all modules
  are linted at once and beside the tests. It takes 200 CPU seconds for all sources, and 5 for one file.
- **The formatter remembers a digest of each file that passed.** It cost 39 CPU seconds in every run of Maven. Now it runs
  only when asked, and parses only what has changed.
- **What we could not mend:** Maven compiles every module again when its dependencies change from jars to folders of
  classes, as between `package` and `test-compile`. So every script uses `package`. It also compiles whole modules
  downstream of a change, which is most of the 21 s.

## The selftest

Four things ran in series: the installs, the build, Maven's modules with their tests, and then the phases (most parts, then
`faults`, then `conformance`). The 211 fault tests reserved four cores each, which made 19,500 core-seconds. They used 3,600.

Now every part is split into pieces, and one queue starts them, the longest first, on cores to which it binds them.

| Change | Gain |
|---|---|
| 113 light fault tests that judge no time share a pair of cores with one other. Of the rest, 72 have two cores of their own, and 26 have four | 19,500 core-seconds fall to 9,800, which is five minutes of 32 cores |
| No phases, and the longest first | One fault test waits 400 s for the store's collector. It used to start halfway through the last phase but one, and now starts at once |
| Each module's tests in a Maven of its own | `cli` and `simulation`, the longest, waited about 280 s for the tests of the modules above them. They now start at once |
| Installing while building | As long as the shorter of the two takes. conda-forge's share took 9 s, and Debian's was not timed |

Those gains are computed from each piece's time. The crowded machine stretched the pieces to about 30,000 core-seconds in all,
or 16 minutes. On an idle one they are shorter, and the floor is that 400 s test after the build.

Measured afterwards in a fresh clone, `.ci/run` took 919 s at 359c91a9, of which 59 s were the build and the tools. Other programs
were using some of the 32 cores. It had taken 1,556 s at 3c10139d.

- **Every piece is bound, not only those that judge time.** Otherwise Java's tests would run on the cores that a timed
  test believes to be its own. Before, `smoke`, `conformance` and the timed tests of `cli` had no cores of their own at all.
- **The marks are in one table, and list the exceptions.** A mark in each test would have touched every file. A mark on
  a file or class would pass to new tests unseen. With the table, a new or renamed test gets four cores.
- **No test sees fewer than two cores.** The JVM and the worker's default slots both follow the count, and two is what
  the suite promises to pass on.
- **The evidence that fewer cores are enough:** all 211 tests passed on two or four cores while the machine's load was 40 to 160.
  The 50 that then went from four cores to two passed there too. In that crowd, two tests of `cli` that allow a server 1 s failed, so
  Java's modules keep two cores for each JVM.
- **Not done:** caching a part's pass by a hash of its inputs. Nearly every part depends on the whole build.
