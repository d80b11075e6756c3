# The clients' checks refuse a keyed repeat

Open. Found by a model that tested the clients and connectors (courier-6). All but the last case are regressions since 0.4.0.

**How it showed.** A keyed submission of 0.4.0 was repeated after the upgrade. It was refused, though its sweep or job exists:

- `submit --each`, or Python's `sweep`, of a list whose header the command does not name;
- `--sbatch` with `--output`, beside `--report tap:-` or `--secret`;
- with no upgrade, Python's `sweep` with `like`, once that sweep is deleted.

**Cause.** These checks run before the key is looked up: in the command, outside `NewSubmissionChecks`.

**Why it is open.** Time ran out, and no fix was tried. They should apply only to a key that the cluster does not know.

**Test.** `test_a_keyed_repeat_gets_its_id_though_a_new_sweep_would_be_refused`, expected to fail. It shows only Python's list.

**Closed by rule.** Each client now looks up the key before it lets a check refuse.
