# The Java and Python clients sent faulty scripts in inputs unchecked

A lead of a model that tested the checks of scripts.

**How it showed.** A script with carriage returns, which the command refuses in an `--input`, was accepted from both clients.

**Cause.** The servers do not read inputs, and the check was part of the command.

**Fix.** The check is in `api`, and the Java client runs it for the inputs of its open uploads. Python's has the servers run it, by `CheckScripts`: they say which names they looked for, and it sends those files. A second reader of shell code in Python was ruled out, since the two would differ.

**What failed.** The servers read every key of a JSON map as text, so only a call's last row was checked (bailiff-4). And of scripts with no `#!` that rows give under one name, only one was (bailiff-6).

**Tests.** `FilesTest.theJavaClientRefusesAFaultyScriptUnlessItRepeatsAnOlderSubmission`, `test_a_faulty_script_that_a_job_names_in_an_input_is_refused`.

**Cost.** Python makes a call for each level of scripts, checks only 32 KiB of each and 256 KiB for a job, since 4 MiB held up all large submissions for 22 s (bailiff-1; on a crowded machine, others may still get a 429 meanwhile), and keeps a copy of a sweep's rows. A program that calls the API itself must make that call itself.
