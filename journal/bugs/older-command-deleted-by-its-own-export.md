# An older command deleted by its own export, on newer servers

admin-6. Found by a model that tested the operator's tools.

**How it showed.** The command of f2ec0117 exported a sweep, and its own `delete --from` took it. The file lacked the marks that jobs have gained since.

**Cause.** Only the command compared the file's level with the servers', and that one took any level from 2.

**Fix.** A delete states its export's level, and the servers refuse a lower or absent one by name. They do so before the log, so old entries replay as they did.

**Cost.** `delete --from` needs a command of the servers' release, as the manual said. A program that sends `exported` itself must add `apiLevel`.

**Test.** `DeleteExportedTest.anOlderCommandDeletesNothingByItsOwnExport`.
