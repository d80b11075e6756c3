# gates-15: flaky jobs were missing from `failures`

Found by the models that searched 0.2.0 for bugs.

`failures --state flaky` dropped a job if none of its kept attempts counted as a failure: it had failed past its
`--retry-on-limit`, or over 20 hand-backs had pushed the failure out. It was taken for one that had passed in a rerun, even where
there was none.

Earlier runs are now searched only if there are reruns. A job that is still unexplained is grouped by its last failure of any exit
code, or else under "(the attempt that failed is no longer kept)". `FailuresTest` has both. With reruns, such jobs cost one more
pass over the flaky ones.
