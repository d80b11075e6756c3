# `--to-deadline` makes no room for retries

field-12. Found by a model that tested the autoscaler.

**How it showed.** Every third test failed, with two retries. The sweep ended after 124 and 136 s, with a deadline of 110, on 2 of the 6 machines allowed.

**Cause.** `SlotsNeeded.within` plans for one run of each estimate. A job's attempts cannot run side by side, so by the time that they show, no number of slots helps.

**Fix.** **Open,** and not tried. Once attempts have failed, it should aim earlier by what a failing job takes in all. A sweep with no failures should not pay for that.

**Test.** `OutlookTest.theSlotsThatADeadlineNeedsAllowForRetries`, which is expected to fail. It gives a sweep of 900 s the slots that the servers ask for,
and ends 306 s late. The two tests before it end in time, with no failures or with more slots.
