# The autoscaler passed its machine-hours

Found by the models that searched 0.2.0 for bugs.

**How it showed.** 53 machine-seconds were used of 20 while a job saved. And machines that were ordered just before a stop counted nothing for that stop.

**Cause.** It reserved three looks, but waited up to two minutes. It saved only the number of listed machines.

**Fix.** It stops waiting when the budget would not cover three more rounds; two were too few, by a second. It saves the ordered size before it orders, and orders no more than the rest of the budget pays for.
Reserving the two minutes was ruled out: at 40,000 machines that is 1,300 hours left unused.

That at first left no time at all for hand-backs if the budget was already spent at the start. They then get `--every`.

**Tests.** `test_slow_hand_backs_do_not_pass…`, `test_no_step_of_growth_passes…`, `test_machines_that_were_ordered_just_before_a_stop_count`.

**Cost.** At the budget's end, a job that saves for longer than about `--every` resumes from its earlier checkpoint.
