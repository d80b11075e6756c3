# The autoscaler removed busy, misnamed machines once one name matched

Found by the models that searched 0.2.0 for bugs.

**How it showed.** The operator mended `--name` as the log advised. When one correct machine joined, the old ones were removed with their jobs.

**Cause.** Busy workers of other names protected machines only until a name had matched, and the machines' time without a worker had run on meanwhile.

**Fix.** They always protect them, and that time stands still. The log says why machines are kept.

**Test.** `test_busy_machines_of_other_names_are_kept_though_one_name_matches`.

**Cost.** While a worker outside the cloud's group carries its label and is busy, machines that never boot are kept.
