# Overlapping exports published a corrupt file, and `--out` harmed other files

Found by the models that searched 0.2.0 for bugs.

Every export to a name wrote `FILE.partial`, so a second one truncated the first's draft, and a user's own file of that name was lost. The rename
replaced links and pipes, and reset permissions.

`Drafts` now follows links, refuses what is not a plain file or cannot be written, and makes a draft with a name of its own and the file's permissions. Backups and
`--cursor-file` share that. Unique drafts alone left a loss: a slow export could replace the file of a quicker one that had more results, after the
sweep was deleted. So an export refuses to replace a file that was written while it ran.

Tests: `ExportTest.aSlowExportLeavesTheFileOfOneThatOvertookIt`, `linksPermissionsAndOtherFilesAreKept` and `aPipeIsNotReplaced`. Cost: of two overlapping
exports the later exits with 2, and a `kill -9` leaves a `squall-*.partial` behind.

The case for `--out` exports a job that has not ended and accepts only exit codes 0 and 2, so since [gates-1](gates-1.md) it needs `--allow-unfinished`.
