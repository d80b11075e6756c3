# With very little memory for queues, a pipeline of the simulation never went on

Found by seeds 71004628 and 72002484 of the simulation. The test was wrong, and the product is unchanged.

**How it showed.** With about 64 KiB for queues, and caps and pools set, two pipelines were still unfinished after five calm minutes.

**Cause.** The first guess, that freed jobs waited for room, was wrong. A print at each refusal showed that the pipelines were still submitting their steps, and rightly got 429: four or five settings took
58% and 60% of the room, and the pipelines' earlier steps the rest. The refusal says that submissions wait until some jobs have run. But a simulated pipeline lets none of its jobs run until its first five steps are in.

**Mend.** In a seed with little memory, if every unfinished pipeline is still within those five steps a minute after the last fault, the simulated operator lifts the queues' caps. The limit on time, the faults and every check are as before,
and so is the course of each seed up to that moment. A dependant that waits in vain is past those steps, so it still fails the seed. A reviewer, a model, found the first form of this rule too wide, and gave this one.

**Test.** Both seeds pass. The test that ran the first as an expected failure is gone.

**A second wait of the same look.** Seed 93000084 waited for the pipelines that delete their builds. By its trace, late copies of two submissions came after their sweeps were deleted, and made 1,027 jobs again, which nobody ran and which filled the memory.
The manual tells such a program to send a `call_id`, and the simulated one did not. It now does, and the seed passes.
