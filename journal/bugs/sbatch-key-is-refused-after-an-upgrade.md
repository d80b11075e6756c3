# A keyed `--sbatch` was refused when it was repeated after an upgrade

steward-3. Found by a model that tested the operator's tools.

**How it showed.** The same command got 409, and was told to choose a new key, which would run the sweep twice.

**Cause.** A key's digest covers the command's own wrapper: two scripts, their arguments and Slurm's variables. Those change between releases.

**Fix.** The refusal names what the key made. If that has another release's wrapper, the command sends its request again in that wrapper, which it reads from the cluster. The servers' digest still judges all that the user gave.

**What was set aside.** Leaving the wrapper out of the digest would not match the digests that 0.4.0 has stored.

**Test.** `CampaignTest.aKeyedSbatchOfAnotherReleaseGetsItsFirstId`.

**Cost.** Up to four more calls after such a refusal.
