# A broken machine's failure stood just as the only sound machine returned

Found by `BrokenMachinesTest.soDoTheyAfterAnEarlierWaitHasRunOut`, which failed once [a change to how workers leave a server](../being-slow-cancels-nothing.md) had moved its timing.

**How it showed.** A failure waited 12 s for a machine that was cut off. One second after the cut healed, a finding showed no other machine, and none that was late. The failure stood at once.

**Cause.** The returning machine was between two streams, as we infer from the times. A failure waits 5 s for such a machine, but only if a finding had counted it. One that was late all along never had been.

**Fix.** When findings stop saying that a machine is late, those 5 s begin.

**Cost.** If the late machine is really gone, a failure that no other machine can check stands 5 s later.

**Test.** That one, unchanged.
