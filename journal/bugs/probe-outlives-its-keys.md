# After the store's keys changed, a worker that had been refused took no job with files for an hour

admin-5, found by a model that tested the operator's tools.

**How it showed.** A worker was refused, its rights were mended, and the keys were changed. Its job went on waiting.

**Cause.** The worker tried one address again and again, and the old keys had signed it.

**Fix.** It asks for a fresh one every 30 s (`RenewedProbe`). It has no lease by then, so `only_probe` asks for nothing but these addresses, which reach only the marker and [the probe's own object](probe-marks-an-empty-bucket.md).

**Not chosen.** A worker could forget the refusal after a minute. But one that is still refused would then take and hand back jobs all day.

**Tests.** `RenewedProbeTest`, and `ProbesTest.aMachineThatHasNoLeaseLeftGetsFreshProbesAndNothingElse`.

**Cost.** Each refused worker makes a call every 30 s.
