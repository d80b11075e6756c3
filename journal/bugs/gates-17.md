# gates-17: a repeated `submit --each --key` was refused while disks were short

Found by the models that searched 0.2.0 for bugs.

Clients stage the rows before they submit the sweep, and staging was refused. Before it answers 429, `StageRows` now looks the key
up. If a submission has used it, the call succeeds and stores nothing, since `SubmitSweep` then gives the first ID, or 409,
without any rows.

At first the clients asked for the sweep after the refusal. That gave the ID only once they had given up on the rows, and could
have made a sweep of rows that another caller had staged under the key.

Test: `SweepTest.aSweepOfRowsThatWasSaved…`. Cost: one read for each refused `StageRows`, which gets 503 if that read fails.
