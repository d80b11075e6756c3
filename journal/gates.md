# A rerun stands only for the same test, and doubt in a table stops it

## The problem

`wait` exited with 0 for a sweep in which every job had failed, given `--state succeeded`. A rerun on firmware 4.3 cleared a failure
of 4.2, and the tutorial taught it. A title above a table's header became the header, and the real header a job. All were seen on a
running cluster. No test had caught them, because the tests asserted the rule that we had written: the newest job at an index counts.

## Folding reruns

| Rule for a rerun with other parameters | What goes wrong |
|---|---|
| It replaces the original (the first version) | 4.2 ships on a pass of 4.3 |
| It is left out | A rerun that fails on 4.3 is unseen, and `--where firmware=4.3` selects nothing |
| It counts only where the original did not fail | A pass of 4.2 vanishes from 4.2's report |
| It is another test, counted beside the original | An index can hold several jobs, so a page may end inside one |

We took the last, and a page token now names a sweep as well as an index. Parameters are compared by value at each index, not by whether
`--set` was given, since `--set firmware=4.2` changes only some rows. That reads rows, but only at indexes that such a rerun holds.

Among runs of one test, "newest" was wrong twice more. A cancelled rerun turned a failure into a skipped test. And a rerun of a job that was
still running could pass the gate before that job had a result.

A skip is weaker than a result too: a test that fails, and then skips itself on a machine without the device, has not passed.

## Deleting a rerun

| Option | What goes wrong |
|---|---|
| Forget it and cut its reruns off (the first version) | Their failures vanish with it |
| Forget it, and let the nearest ancestor adopt its reruns (the second) | Its own failure vanishes: the gate passes, or a flaky pass looks clean |
| Keep its states and drop its outputs | A failure that nobody can read, and a second kind of batch for every read and waiver |
| Delete reruns with their original | Destroys what the user did not name |
| **Refuse while its original is kept** | Taken. A script that deletes the rerun first must change its order |

A rerun whose jobs were all cancelled holds no verdict and may go, or a slip in `--set` would fail the gate for good.

## Waivers

A waiver is an action on the jobs that have failed when its entry applies. A standing rule for an index or a filter would be handier for known bugs, but it
would pass tomorrow's different failure unseen. It does cover the failures that the same test has already had in reruns: otherwise the usual order,
rerun and then waive, would leave the gate red for no reason that a user could see.

The partition decides a skip from the exit code, not the worker, so it holds for workers in any language.

## Filters on state

`wait --state` could have ignored the filter, or judged all jobs and printed the selected ones. Either exits with a code that the
command line does not explain, so it is refused. Clients gate on counts, which cannot show what was left out, so counts now say whether a state chose
them. `results --state failed --format junit` is a fair request, so the report gains one error if the filter may hide a job that has not passed.
Cancelled jobs became errors there: as `<skipped>`, a sweep that never ran was green.

## Placeholders in variables

Filling `--env` in the grant looked like the whole change. It was not: a setup script sees `--env` and runs once for many jobs, so it would have fetched the first job's
firmware for all of them. Putting the values into the setup's key would run it once for each seed, and lanes and failed setups go by that key. So the
server lists such variables when it accepts the sweep, and the setup does not get them. Sweeps stored before have no list, and keep their braces.

## Tables

`Release 42 tests / test / boot` and `test / boot / usb` have the same shape, so no rule about the file alone can tell them apart. The job can: it names
the columns that it uses. Only when it names none do we judge by looks. A list with no header, for a program that reads its variable where we cannot see it, still
gets only a warning; to refuse it would refuse every sound table of words for such a program.

A doubtful row is refused, never passed over, because a test that is left out cannot fail. The one exception is `# text` in a list for `--product`, which has no quoting
and no other way to hold a comment.
