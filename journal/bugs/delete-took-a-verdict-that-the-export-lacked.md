# `delete --from` took a waiver or a rerun that the export lacked

suites-14. Found by a model that tested real test suites.

**How it showed.** A sweep was exported at night, waived or rerun in the morning, and deleted later. The record then gave the opposite verdict.

**Cause.** The command checked the file only against itself.

**Fix.** Each delete carries the export's reruns and its count of waivers. Results never change and waivers are never taken back, so those tell whether the export is current. The sweep's home checks them in the entry that deletes. A waived loss is compared by the server that takes the call.

**What was set aside.** A check in the command alone would race with a rerun. Waivers in a spread sweep's other partitions are still read just before the entry: one that is given by job or by queue while the delete is under way can be missed. The record then shows that failure without its waiver, and never a pass.

**What went wrong.** The first check refused every submission of several jobs, as it looked for the batch among the export's sweeps. A model that worked on the connectors found that.

**Test.** `DeleteExportedTest` and `CampaignTest.anExportFromBeforeAWaiverOrARerunDeletesNothing`.

**Cost.** `delete --from` refuses servers of 0.4.0, which would ignore the new field. It stops at the first outdated sweep, and those before it are deleted by then.
