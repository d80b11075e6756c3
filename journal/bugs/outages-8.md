Found by the models that searched 0.2.0 for bugs.

Open. Epochs skip when a leader changes just after a voter was removed, though nothing was forgotten. None repeats.

The logged roll call follows a change of members a tick later, so a new leader that hears two of three is judged against four voters.

Judging by the new voters alone is unsafe. Logging the smaller roll call before the removal is safe only if that very removal is the next change. A leader
may choose another, and nothing orders a roll call, which is proposed by the machine and may wait, before a change of members. That needs one entry for both.
A skip is harmless and a repeat is not, so the rule is unchanged.

`MovingReplicasTest` shows it, marked as a known issue.
