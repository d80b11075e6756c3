# A slow finally or setup script switched off the guard against bad machines

Found by the models that searched 0.2.0 for bugs.

**How it showed.** With `--finally 'sleep 5'`, a machine that fails every command in milliseconds failed 68 of 100 sound jobs for good.

**Cause.** The guard timed the whole attempt. And it gave up waiting for more failures while the next ones were still in their finally scripts.

**Fix.** It times the command alone, and waits while a quick failure's script runs. It waits so only for failures that the servers already have as provisional. A first version also waited for others,
and a machine that vanished in those minutes would have erased them.

**Test.** `BadMachineTest.aSlowFinallyOrSetupScript…`.

**Cost.** A quick failure's result may wait for the finally scripts of up to 23 more, on a machine that passes nothing meanwhile.
