# The autoscaler passed its limits, and cut a long save short

zoner-1 to zoner-6. Found by a model that tested the autoscaler on a mock of a cloud.

| How it showed | Cause | Fix |
|---|---|---|
| One hanging call, or calls of 20 s each, passed the hours | Each could take 600 s, and the reserve counted none | `Pace` gives a call only what the budget can spare. The reserve has six usual calls |
| With `REMOVALS_PER_S=6.6`, no machine was ever removed | Shell arithmetic, and the autoscaler took it for no rate | Both read a fraction. Any other text is refused at the start |
| A machine was removed after 120 s, while its job saved | That wait began with the hand-back | It counts from when a worker last held a job, up to the longest save time |
| After TERM during the first `grow`, nobody kept the limit | The standby left at its first empty look | It waits for an order as the emptying does, by the same rule |
| The same after an interrupted `--tear-down` | That relieved the standby, and started none | Every run with a limit starts one |
| A lower `--max-machines` was ignored | It bounded only growth | The least busy machines over it hand their jobs back and go |

**Wrong guesses.** A reserve from the longest call would empty a group an hour early after one hang, so it is from the median. The first fix missed a hang of the very first `list`, when no machine has been counted, and machines that came during a hang.
It also kept one pace for all calls, so a quick `list` had a slow `size` cut short for ever, and the group was never emptied. A model that tested the fix found that (porter-6).
Another found that ordered machines were billed after any error, and not only when `list` had failed (notary-1). It also found that the child of a `grow` that was given up could order machines after the end (notary-2). All three are mended.

**What stays.** A `remove` gets its whole ten minutes. Nothing tells one that hangs from one that is slowly working, and to cut that short would cost more hours.

**Tests.** `test_autoscale_limits`, `test_deploy_scripts`, and `test_they_hold_after_a_tear_down_that_was_interrupted`.

**Cost.** The group is emptied six calls sooner. A standby lives two minutes longer, and `--tear-down` may wait for an hour. A lowered limit interrupts `--at-most-once` jobs on the machines that go.
