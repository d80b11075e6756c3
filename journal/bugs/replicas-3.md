# A mark proved a loss, and the server carried on

Found by the models that searched 0.2.0 for bugs.

A mark that was ahead of its disk only blocked `cluster trust`. With one server, or two old disks of three, the poll ended on the best log that was left,
and acknowledged jobs were 404.

A poll's answer now carries the last entry that its replica once had (`Shortfall`). The poll does not end while most voters are empty or had more than the
best log. One mark above the best log is no reason to wait, as that entry may never have been committed. The finding is noted in `identity`, so a reboot
of a waiting server does not clear it, and beside the mark: at first it was only on the disk, and a second old copy erased it (9 of 500 random seeds). `cluster trust NAME --accept-loss` gives the entries up. A start also takes the term of its mark.

A single server waits, and does not exit, so that the status can explain and the same command can override. An empty frame now follows the last synced one
whenever no write waits, so damage to that one is damage like any other, also after a reboot: an only copy refuses to start, and changes nothing. The empty frame is not
synced, which would double the wait on a slow disk, and the next frame is written over it.

Tests: `OldDisksTest`, `SharedLogTest`. [The model's results](../restart-rule.md#marks-that-prove-a-loss) include what failed on the way.

Cost: a deliberate restore of a data folder with no reboot needs the override. A log that goes idle makes one more write of 12 bytes. A damaged last frame now costs a rebuild, or with one copy a restore. A log file that is deleted
whole, or most disks put back, still pass unseen if the machines reboot before the next start.

The script that first showed it requires the last submission to be in the last frame, which the empty frame makes untrue. `SharedLogTest` flips every bit of the log in its place.

The first case checks that the last frame is the last submission, which the empty frame makes untrue. Without that check it holds.

A clean stop now adds an empty frame, so the first reproduction no longer finds its submission last. With that frame wiped too, the damaged partition waits.
With it left in place, the server does not start. Neither denies a job.
