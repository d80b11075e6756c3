# hosts-1: with a clock ahead, a restored cluster repeated epochs

Found by the models that searched 0.2.0 for bugs.

A part of a spread sweep that arrives after a branch began must skip epochs if the sweep is older than the branch. That was
decided by comparing two servers' clocks, so with the home's an hour ahead, a restored cluster gave 972 jobs the old cluster's
epochs, and took its results. Notices likewise were heeded after a loss only because their numbers skipped to the time.

A new branch now greets the other partitions, and each welcomes it in a notice. Notices come in order, so a sweep is newer than
the branch exactly if it follows its home's welcome. Always skipping would have given every spread sweep large epochs after one
reboot. Each notice also names its sender's branch, and its number is compared only within that. See the first three tests of
`LostNoticesTest`.

It costs the entry format 4, and two notices between each pair of partitions after all servers reboot. A sweep that is submitted
in the moment before its home hears the greeting skips epochs needlessly. A branch that an earlier release began goes by the
clocks until the next one begins.
