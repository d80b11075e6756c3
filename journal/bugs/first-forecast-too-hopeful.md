# A sweep of short jobs that could not meet its deadline was "on track" for a moment

Found by `tools/web/pace.test.js`, which failed in CI: the dashboard said that a sweep was short of slots, and then `list --late` left it out.

**How it showed.** 24,000 jobs of `sleep 1` need 100 minutes on four slots. We read the forecast ten times a second. In four runs its first
readings were 82 to 89 minutes, and in three of them some were under the deadline of 85.

**Cause.** [The measure of a sweep's slots](../forecast-capacity.md) counts an attempt from the start of its lease. When a worker begins to
lease ahead, one wave of jobs is counted beside the wave before it. The first forecast rested on three seconds, so that wave added up to a
third. A worker leases ahead after eight short jobs. With eight slots or more that falls in the first seconds, which are left out, so the
simulation's machines never showed it.

A second fault looked the same. A sweep had no forecast in a moment with no lease, and one with `--max-running` has such moments after each wave.

**Fix.** The first forecast rests on seven seconds. Between two waves, the measured slots stand in for the leases.

**Tried.** Six or eight seconds, without the second fix, left too few forecasts for `everyForecastIsNearTheRealFinish`. Counting an attempt back
from its report, or capping the measure by the fleet's slots, was only reasoned about: the first counts a running job beside the one before it,
and the second does nothing for a fleet that two sweeps share.

**Result.** In five runs on real processes the first readings were 90 to 97 minutes, and no reading was on track.

**Cost.** A sweep of short jobs gets its first forecast after about 13 s, and not 9. That one can still be an eighth too early.

**Test.** `ForecastTest.aSweepThatIsShortOfSlotsIsBehindAtEveryLook`. Without the fix it failed for two, three and four slots. The dashboard's test is unchanged.
