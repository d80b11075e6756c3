# After old disks were trusted, a copy of the lost history passed for a copy of the new one

Found by a model, in 465 random runs of the simulation with changes of members, up to two disks put back at once with a reboot and, in some, every server trusted blindly. Fourteen runs failed.

**How it showed.** We traced four of the runs with trust, and all four that failed in 300 more without it.

| Runs | What happened | Verdict |
|---|---|---|
| Two with trust: a server halts with "leader lacks committed entry" | Most voters were put back, and trusted while the current copy was away | Beyond the promises. The halt keeps the only copy of what was lost |
| Four without: the same | Most voters were put back to before a new member was added. They heard from every member that they knew, went on, and then added that server | The same. The manual says that most disks put back with a reboot cannot be detected |
| One with trust: two replicas' hashes differ | The old disks elected a leader in a term that the lost history had used. The current copy's last entry had the index and term of a new one, so it was fed from there | A bug |
| One with trust: a leader halts in `Feed.send` | The copy had committed and trimmed more than the leader had. It compared nothing below its base, and acknowledged its own commit index, which the leader counted and then read from | A bug |

No traced run failed with a minority of old disks and no wrong trust.

**Fix.** [A trust skips terms at random](trusted-disk-repeats-ids.md). A follower knows that no trimmed entry has a later term than its base, and acknowledges no more than an append covered.
In both cases it now halts like the others, and its message names the cause and the way out.

**Tests.** `PartedHistoriesTest`.

**Cost.** The trusted history now outranks a lost one that had no trust of its own, so it is the absent server that halts, and not the two others.

**What that left.** If the lost history had a trust too, both drew their terms from the same range, and either may be the higher. A tester, a model, saw the two that served halt in 2 of 7 runs, and in 1 of 3 on b9309d5a.
Their message then wrongly blames the server that returned. They keep their data. It takes a wrong trust. `RestartLimitsTest.onlyTheAbsentServerStops…` is the expected failure.

**What is left.** Two histories can still share a term: by a chance of at most 1 in 250 after a wrong trust, or when most disks are put back with a reboot and a member that they never knew has a copy.
The replicas' hashes then differ, the status says so, and that copy is outvoted. A skip after every reboot of most servers would cover the second case, but would use up the terms that tell of a loss.
`RestartLimitsTest.aCopyIsNotTakenToMatch…` is the expected failure for that case: all three disks are put back, and a server that had joined since is added again with its folder. The replicas differed on 12 seeds of 12.
Emptying that folder first avoids it.

**Closed.** [Terms now have random IDs](../gone-back.md), and parted replicas ignore each other. The two tests became `PartedHistoriesTest.onlyTheAbsentServerStops…` and `GoneBackTest.aServerThatJoinedAfter…`.
