# A repeated export replaced the record of deleted jobs

Found by a tester, a model, who read the code. `export --queue q --out F && delete --queue q`, run twice, left an empty `F` and exit code 0.
After a delete that stopped halfway, the file lost half its jobs.

An export replaced any file. It now reads the file first. If that is an export of the same ID, queue or cluster, it asks whether
those jobs still exist, and exits with 2 if one is gone. Refusing only an empty export would miss the partial delete, and a queue that has a new job.

Test: `ExportTest.aRepeatAfterTheDeleteLeavesTheRecord`. Cost: the old file is read once, with a call for every 200 submissions outside sweeps. A script that
reuses one name after each delete must move the file away first. An export of something else still replaces the file, and so does a shell's `>`.
