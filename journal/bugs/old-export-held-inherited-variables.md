# An export by the command of 0.5.0 held the variables that `--export ALL` passed on

operator-7. Found by a model that tested the operator's tools. It is only partly mended.

**How it showed.** The file, which is meant for auditors, held a submitter's key.

**Cause.** The servers sent that data to any reader, and only later commands left it out.

**Fix.** It goes only to workers, to the token that submitted the job, and to a caller that asks for it. Others get a script that fails with the advice to upgrade, since an empty file would let `reproduce` run without those variables.

**Still open:** an export by that command under the submitter's own token, as in the case that showed this. The commands of 0.5.0 and f2ec0117 send the same bytes for this call, and state no level. That of f2ec0117 needs the data for `reproduce`, so to withhold it from the submitter too would break that for one's own jobs. A repeat under a key would not suffer, since a key's digest leaves that data out.

**Cost.** The command of f2ec0117 can no longer `reproduce` somebody else's job that has such variables.

**Test.** `SubmitTest.anothersVariablesGoOnlyToACallerThatAsksForThem`. `norDoTheSubmittersOwn` is expected to fail.
