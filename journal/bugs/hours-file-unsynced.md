# A power cut could empty the autoscaler's hours file

Found by a tester, a model, who read the code. No power was cut.

**How it would show.** The autoscaler refuses an empty file and does not start, so its machines run on past `--max-machine-hours`.

**Cause.** The new file took the old one's name before its text was on the disk.

**Fix.** The file is synced before it is renamed, and its folder after.

**Test.** `test_the_hours_file_outlasts_a_power_cut` checks that order.

**Cost.** Two syncs for each save.
