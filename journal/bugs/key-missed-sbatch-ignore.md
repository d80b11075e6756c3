# A key did not cover `--sbatch-ignore`

Found by a model that tested the callers (callers-8).

**How it showed.** A script that fails without `--sbatch-ignore module` got the pass of an earlier submission that had it, under the same key.

**Cause.** The choice was only in files that the digest leaves out, or that a repeat replaces with the first submission's.

**Fix.** The job's command states what is ignored, and a repeat must agree. A first submission that states nothing agrees with any.

**Test.** `CampaignTest.aKeyCoversTheCommandsThatAScriptIgnores`.

**Cost.** A repeat must also ignore the same directives, even ones with no effect.
