# Consolidation stopped work that could not move

Found by the models that searched 0.2.0 for bugs.

**How it showed.** It killed a failed job's finally script. And it stopped a running job of a held queue, which then could not start.

**Cause.** A job with a verdict was called movable. And neither the worker nor the front knows of a hold on a running job.

**Fix.** A machine with such a verdict is not movable. The order to leave now says `when_movable`, and the worker looks again: it takes no more jobs, and goes once all can move. Before it gives the
order, the front asks the partitions about the leases in the machine's next renewal, and passes the machine over for a while if one is held.

A first version swallowed a later `drain --now`, as an order to leave already stood. That now hastens it. It also missed a cap or a pool that had been lowered below what runs; nothing is consolidated meanwhile.

**Tests.** `LeavingTest.consolidationLetsAFinallyScriptEnd`, `ConsolidationTest`.

**Cost.** One new field in `ServerMessage`. A machine leaves one renewal later. A hold that comes between that read and the hand-back is not seen.

A quick failure now gets [a second run](../other-machines-judge.md), and that runs the finally script again. So the first reproduction, with a script of 40 s, passed its limit of 70 s.
With that limit for each run, both uploads end. Only the command's time decides whether a second run is cheap, so a long finally script delays such a verdict.
