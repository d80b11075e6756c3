# One server that could not reach the store held its workers' jobs

Found by a model that checked recorded histories (record-2).

**How it showed.** A job that had ended ran on, and the next waited beside an idle worker. Nothing showed a problem.

**Cause.** Each server knew only its own view of the store, and held back its grants.

**Fix.** A server that finds the store down asks the others. If one reaches it, it sends its workers away, as a slow server does. `squall store` asks every server.

**Tests.** `KeepingTest.aServerSendsItsWorkersAwayOnlyIfItAloneLacksTheStore`.

**Cost.** `cluster status` and `/healthz` do not show it.
