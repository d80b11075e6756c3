# The Java and Python clients sent faulty scripts in inputs unchecked

A lead of a model that tested the checks of scripts.

**How it showed.** A script with carriage returns, which the command refuses in an `--input`, was accepted from both clients.

**Cause.** The servers do not read inputs, and the check was part of the command.

**Fix.** The check is in `api`, and the Java client runs it for the inputs of its open uploads. Python's has the servers run it, by `CheckScripts`: they say which names they looked for, and it sends those files. A second reader of shell code in Python was ruled out, since the two would differ.

**What failed.** The servers read every key of a JSON map as text, so only a call's last row was checked (bailiff-4). And of scripts with no `#!` that rows give under one name, only one was (bailiff-6).

- The check ran on the thread that parses large submissions, so one job with many scripts held those up for 22 s (bailiff-1). It now has a class of calls and a thread of its own.
- The first answer to that was to check only 32 KiB of each script, and 256 KiB for a job. A fault beyond those passed. Now Python reads as much of each as the command, and follows as many, in several calls. A named script that looks faulty is always sent, and if no file does, no call is made.
- A row such as `./t.sh` in `s/{t}` found no file, and of over 100 jobs, one that named its script by a variable went unchecked.
- A script was refused for an index that it had set by sourcing another, which had yet to be sent. A refusal now stands only once no file is new.
- That rewrite sent every file that a name might mean, so 200 namesakes of `run.sh` used up the search (porter-3), and a call could lack the file that made its scripts sound (porter-2). A model that tested it found both. Such files now go as blanks first, and only those that the servers open are sent.
- An unused table from Windows had every submission checked, and some of a hundred threads timed out (porter-5). Such a file now counts only if something may name it.

**Why the call stays.** The one place that sees every job's files is the worker. But there the check would be paid by each job, which is seconds for a large tree. Workers of 0.4.0 would skip it, and a wrong guess would fail a job, where here it only refuses a submission. The servers would have to download inputs in the middle of a submission.

**Tests.** `FilesTest.theJavaClientRefusesAFaultyScriptUnlessItRepeatsAnOlderSubmission`, `LoadSheddingTest.aSlowCheckOfScriptsHoldsUpNoSubmission`, and the first six of `test_files.py`.

**Cost.** Python reads the start of each text file once more, and keeps a copy of a sweep's rows. Beside a file that looks faulty, 8 MB of shell took 46 s to submit, while others' submissions took at most 0.4 s. It follows no sound script that lies behind over 1 MiB of others: see [what came of that](script-from-windows-that-nothing-names.md). A program that calls the API itself must make that call itself.
