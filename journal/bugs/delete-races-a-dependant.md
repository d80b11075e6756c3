# A race with a delete cancelled a dependant, though nothing had failed (inherited-29)

Found by a model that read the journal, which had admitted three ways. The tests then showed each.

| Way | Now |
|---|---|
| A spread rerun came after the server had seen that all runs had ended, but before its delete. The home saw only its own part, and the open run counted as not passed | The delete names the newest rerun that its sender saw, and the home refuses it if there is a newer one |
| A rerun's notice was slow to reach a partition, and after 1,000 rounds it was taken for lost | A round is not counted while the sweep's home has notices to send. To count only after a known loss was tried, and hung on data whose loss no release had recorded |
| A sweep with an unwaived loss was deleted just as a dependant came. That was told "did not succeed" | It is told "was deleted". It is still cancelled: the sweep had no pass and can get none, and a moment later the submission would have been refused |

**Tests.** `DecideOnceTest.aRerunThatRacesADelete…`, `LostNoticesTest.aDependantWaitsForARerunOnItsWay…` and `LostRerunTest.whatFollowsASweepThatWasDeleted…`.

**Cost.** The entry format 10. A delete that loses the race gets 409.
