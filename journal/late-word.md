# Late word binds as timely word would

This replaces "A failure that comes after its lease has run out" in [owed-cases.md](owed-cases.md). The rules are in
[the manual](../docs/suites.md#failures-that-are-heard-of-late).

## The problem

A late failure only forbade a skip, and only to a job that still ran and then listed that skip itself. Testers passed a failed case in four ways:
by a save, a rerun, a skip code, and a pass that came first. And anybody could send such word, under any epoch.

The hard part is work that was done before the word came. Its worker did not know what to look for, and the servers have only counts.

## Options

| Option | Why not, or why |
|---|---|
| Demand a pass of the case whenever a save came between the loss and the word | A job that had passed the case and saved would fail. So would each one whose stalled tool printed `not ok - killed` |
| Put every pass with a lost attempt and a skip in doubt | On preemptible machines that is most suites with a usual skip, though no word ever comes |
| Judge by the cases that a result lists | It lists them only up to 8 KiB, and not those of saved work |
| Send the word to the running worker | It would not reach saved work, or a pass that came first |
| **Work since a lost lease keeps a trail of hashes** | Chosen. One class, `CaseTrails`, holds a save, a pass and a rerun's pass to a late failure |

A lease says `word_may_come` if its job, or a run that it is held to, has lost one. Only then does the worker keep a trail. Where a trail
cannot tell, the failure counts as missed. A pass that is not yet recorded then runs again, for a worker to judge. A recorded one is put in doubt.

A late failure keeps the standing that its worker gave it. The cut may have caused it, but then the next run passes that case anyway. Late word
takes nothing back, since a doubt is never lifted. So a placeholder or an unfinished subtest only forbids a skip.

Word that comes after a run has ended is named apart in a rerun's `held_to`. Otherwise a sound rerun would fail with "the same test failed meanwhile".

## What the model showed

`OwedInAnyOrderTest` now also has timeouts whose TERM makes skips and failures, and stalled workers that speak at any later time. It
checks that a pass is in doubt just when the job owes something. Its first 480 histories found no fault in the rules, but had few saves before a word. With more, 3 of 2,400
failed a sound rerun: a late failure had been merged with an earlier one of the same case, and so was not looked for in the trail. That is mended. The model also showed that the simulation's
checker had never met a void pass, which is refused and yet ends its lease. The model imitates the worker's timing; `FailureStandingsTest` has the real one.

## Costs

- A suite that has lost a lease keeps its cases' names in the worker's memory, and adds up to 12 KiB to each save and to its result. We did not measure that at scale.
- Past 2,048 passes, for a set-up, and for a case with no name, the trail cannot tell. A sound job then runs once more or is put in doubt.
  If it has saved past that case, it fails, and a rerun must pass the case.
- A worker that uses single calls and sends no trail has a pass run again after any late failure that must pass.
