# gates-17: a repeated `submit --each --key` was refused while disks were short

The clients stage the rows before they submit the sweep, and staging was refused. If the caller chose the key, both clients now
ask for the sweep all the same. A known key gets its ID. If the answer is that rows are missing, the first refusal stands.

Tests: `SubmissionTest.aSweepThatWasSaved…` and its twin in `test_outcomes.py`. Cost: the ID comes only once the client has given
up on the rows.
