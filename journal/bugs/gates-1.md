# `export && delete` destroyed a result that the export lacked

Found by the models that searched 0.2.0 for bugs.

A job that ended after the export had read it, and before the delete, was in the file as running and then nowhere. The export counted
unfinished jobs, but only wrote the count in its last line.

`export` now keeps the file and exits with 1 if a job had not ended, unless `--allow-unfinished` is given. A warning would not stop `&&`.
The first fix counted only the jobs that it wrote, which `--state failed` defeated. With such a filter, jobs in any state are counted before the listing.
`delete --queue` still takes jobs that came after an export, so the manual teaches deleting by ID and says why.

Test: `ExportTest.anExportThatLacksAResultStopsTheDeleteAfterIt`. Cost: a script that exports a running sweep needs the flag.
