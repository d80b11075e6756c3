# A dependency judges as a gate does

## The problem

Build, test, post-process and report could not be expressed: a job waited for one other, and the first failure of a sweep cancelled all that came after it.
Dependencies were to count reruns and waivers, but their design rested on answers being final facts. We had written that it "leaves room" for that. It did not:
with a waiver, a failure can turn into a pass, and with a rerun a pass into a failure.

## When to decide

| Option | What goes wrong |
|---|---|
| At the first failure, as before | Nothing that is waived or rerun during an eight-hour sweep can count |
| Never cancel: wait until somebody mends the failure | A pipeline never ends, and `wait` on its report hangs |
| Revive cancelled dependants | A job leaves a final state |
| **When the last awaited run ends** | Taken. It is the moment at which `wait --with-reruns` exits. A doomed dependant stays queued for longer |

For a spread sweep no partition sees that moment. If each answered once, a part that ended early would be judged without the waivers that came later.
So the dependant's partition asks all of them in rounds, and only a round in which none had to wait decides. That is usually the second.
Having the sweep's home decide would save little: it would need the same rounds, and one more hop.

An answer can also be stale: "failed" is on its way, the user waives, and submits a new report. Each answer therefore says which of the asker's notices had been
heard, and counts only for dependants that came before. The side that answers keeps nothing for this.

## Each after its own

A key for each waiting job would be 3 million writes in one entry. Instead a part keeps its waiting jobs as one more set of indexes, in no lane, so holds, cancels and
priorities need no new code. It asks about them in one notice for each partition. An entry looks only at the jobs that it ended, not at all that are awaited.

| 3 million tests and 3 million dependants; three servers on an overloaded machine, one run | |
|---|---|
| Submitting the dependants, with the command's start | 0.8 s |
| Jobs of both sweeps ended in 100 s, with a server killed after 30 | 3.85 million; no dependant started early |
| Waiving 3,000 failures; rerunning their cancelled dependants | 0.4 s; 0.6 s |
| Cancelling 3 million jobs, until two sweeps behind them had followed | under 1 s |

Dependants with estimates ran ten times slower than those without, on idle replica loops. A grant stops where another partition has a longer job, and every
partition kept getting a few longer ones, so each round trip brought only those few. Now a grant runs on while its part still has jobs that wait for their own.

| A million of each; four serial pulls of 1,000 slots, 15 s, one run on a busy machine | Before | After |
|---|---|---|
| Dependants with estimates, a second | 4,100 | 27,800 |
| Dependants without | 37,900 | 35,700 |

The order is rougher meanwhile, but it was never exact, since a longer job may be freed at any time.

## Going on after a failure

A rerun used to wait for nothing, so rerunning cancelled post-processing would have run it beside the rerun of its test. Keeping every dependency is simplest, but then
tests whose build was resubmitted as a new job could never be rerun, which worked before. So a rerun kept an `after` only while that had not ended, which [passed falsely](bugs/rerun-drops-a-failed-prerequisite.md). It now keeps all.

## One dependency, step by step

A batch with an `after` is in no lane. Its home stores it under each **event** that it waits for, and asks by notice to be told of those.
With `after_each`, each part asks about all its indexes in one set, and keeps the jobs that wait as another.

1. The entry that ends the last run at an awaited index posts the answer. Reruns lie beside their original, so that partition can count them.
2. For a whole spread sweep, every partition answers for its part. If any had to wait, all are asked again, since a waiver may have come meanwhile.
3. The dependant's partition frees or cancels it, going only by an answer that was given after it came. Ticks do so in slices, if there are many.
4. A deleted batch leaves a record of which jobs did not pass, so a late question gets the same answer.

A batch that is freed or released while a server has no memory for its lane waits in the same way, for room.
Nothing polls, so a waiting job costs only its disk. A spread sweep's failure limit works alike: each part sends its count to the home.

## Both at once

A sweep with `--after` and `--after-each` [missed a rerun of the first](bugs/each-pass-is-frozen.md). We had set a fix aside, believing that it needed a round to every partition at each index. But only a rerun can undo a pass, and every rerun has its original's home.

| Option | |
|---|---|
| A round to all partitions before each release | With 12 partitions, 144 questions at a time for as long as the tests run |
| Look at the part's own copy of the sweep | Free, but a rerun may have failed elsewhere before its notice arrives |
| **Ask the home for the newest run, with one question in flight** | Built, in `MixedWaits`. One more round trip for each release, and a full round only for the first, and after a rerun |

A failed rerun cancels only the jobs that were ready. To cancel all would make the outcome depend on which part happened to ask, and a second rerun may yet mend it for the rest.
A part judges for itself the first time, so it needs nothing from its home, and a sweep from before the upgrade is covered too.

## Two reruns that close a circle

Two reruns that each read the other's sweep can both pass the check at submission, so each is checked again once it is saved.

| Option | |
|---|---|
| The rerun's call checks again, and so does a repeat of it | Built first. If its server died and nobody repeated the call, both reruns waited for ever |
| Leaders look through all waiting sweeps now and then | No new state, but it polls, and there may be a million |
| **The partition lists a new rerun that waits, until its leader has checked it** | Built, in `RerunChecks`, in place of the first. It costs one more entry for such a rerun, and the cancel comes a second later |

## A delete changes no answer

A merge's input was checked only while its source existed, so after a delete it could get two builds of three. To refuse every deleted source would break `delete --queue`, and to count folders fails on skips and waivers.
Now a live source is first turned into the record that a delete stores, and one function judges that. In 60 random histories across an upgrade, 8 had got a refusal before, and none does now.
A source with reruns that 0.5.0 deleted has no verdicts in its record. There the record for late dependants [stands in for them](bugs/merge-got-part-of-a-source-that-0.5.0-deleted.md).
