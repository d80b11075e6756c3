# Outputs and reports silently lacked linked and empty folders

Found by models that tested the store, suites and real workloads (store-5, suites-11, field-6).

**How it showed.** A failing test in a linked folder never reached the next job, whose gate passed. `junit:**/*.xml` passed over a failing report. A sound job failed for a missing `logs/`.

**Cause.** A link to a folder was entered only if the glob named it, as a guard against loops, and only files were listed.

**Fix.** Links within the job's folder are followed, unless they lead back up. A report that has several paths is read once. Behind a link out, the worker looks at names and times only, and fails the job if a match was written since it began. So a link to a toolchain is harmless. Empty folders are listed.

**What failed.** A setup that had just written an `.xml` was at first taken for the job, so a machine's first jobs failed if they linked to it. A model that tested the fix found that (tool-fixes-5).
The worker's own folders are now left out, and `whatASetupHasJustWrittenIsNoReportBehindALink` shows it.

**Tests.** `OutputsTest.aFolderIsStoredAsTheJobSeesIt`, which draws trees and compares them with `find -L`, `linksThatLeadInACircleEnd` and `aReportBehindALink…`. Three expectations there lacked these folders, and now have them.

**Cost.** A linked folder is stored once for each path.
