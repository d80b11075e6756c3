# Under a cap, true failures wait for a long job of their sweep

Found by a tester, a model, who ran 100 jobs under `--max-running 4` on three sound machines. Two long jobs filled one machine, and the other 98 failed at once on the other two. Open, and new since f32f5017.

**How it shows.** 4 of the 98 verdicts came in 150 s, where f32f5017 gives all. The rest came after about six minutes, and were right. Meanwhile the two machines were paused, and took no other work.
In one run with the long jobs spread over the machines there was no wait.

**Cause.** `Judge.mayYetPass` takes a neighbour in its first lease as a sign that the sweep gets on elsewhere, though none of it has passed. So neither machine confirms the other's doubts until five pauses are over.

**Why it stays.** It is the cost of the fix for [two broken machines that confirm each other](broken-machines-agree-under-a-cap.md), which failed 184 of 200 sound jobs.
Until the long jobs end, two sound machines here see just what two broken ones see there. To wait only after a pass would bring those wrong verdicts back whenever sound jobs are slow, and a late verdict is the lesser harm.

**To avoid it.** Free a slot on the full machine, or submit the long jobs as a sweep of their own.

**Test.** `BadMachineTest.twoMachinesSettleFailuresUnderACap…` is expected to fail. It also checks that every verdict comes in the end. Its mix takes 372 s on simulated time, and 6 s with the worker of f32f5017.

**End.** The worker no longer judges itself: see `../other-machines-judge.md`. `BrokenMachinesTest` and `TrueFailuresTest` replace `BadMachineTest`.
