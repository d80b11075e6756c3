# A repeat that is now called unsound did not get its first ID

A lead of a model that tested upgrades.

**How it showed.** A keyed submission that 0.4.0 accepted, such as one with a blank in a bare `{column}`, was refused when it was repeated. Its user was not told that the jobs exist, and could make them twice under a new key.

**Cause.** The command and the servers ran the checks of scripts before anything looked up the key.

**Fix.** The servers hold such a refusal until the key is known to be new. The command, when one of those checks fails, asks whether the key is used, by a submission with no jobs. If so it sends the repeat, which can make nothing.

**Tests.** `CampaignTest.aRepeatGetsItsFirstIdThoughItWouldNowBeRefused`, `WrongPassesTest.aKeyIsLookedUpBeforeAnUnsoundSweepIsRefused`.

**Cost.** With `--key`, such a refusal takes one call, and during an outage waits for that to give up.
