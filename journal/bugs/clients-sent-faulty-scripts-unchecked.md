# The Java and Python clients sent faulty scripts in inputs unchecked

A lead of a model that tested the checks of scripts.

**How it showed.** A script with carriage returns, which the command refuses in an `--input`, was accepted from both clients.

**Cause.** The servers do not read inputs, and the check was part of the command.

**Fix.** The check is in `api`, and the Java client runs it for the inputs of its open uploads. Python's has the servers run it, by `CheckScripts`: they say which names they looked for, and it sends those files. A second reader of shell code in Python was ruled out, since the two would differ.

**Tests.** `FilesTest.theJavaClientRefusesAFaultyScriptUnlessItRepeatsAnOlderSubmission`, `test_a_faulty_script_that_a_job_names_in_an_input_is_refused`.

**Cost.** Python makes a call for each level of scripts, sends up to 4 MiB of them at once, and keeps a copy of a sweep's rows. A program that calls the API itself must make that call itself.
