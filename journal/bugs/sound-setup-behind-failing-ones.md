# A sound setup waited for ever behind 1,000 failing ones

Part of inherited-51. Found by a model that read [the fix for many failing setups](fleet-6.md).

**How it showed.** A worker tries at most 1,000 setups until some bars have ended. It then got the same failing jobs again, and never a younger one.

**Cause.** A job whose setup had failed kept its age.

**Fix.** From its second such failure it goes to the back, as if it had just been submitted.

**Test.** `DispatchTest.aSoundSetupIsTriedBehindAnyNumberOfFailingOnes`.

**Cost.** A job that meets two broken machines in a row loses its place.
