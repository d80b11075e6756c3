# Jobs and tokens are not fully kept apart

inherited-41, inherited-44 and inherited-45. The manual admits them, and a model listed them. No promise covers them, and they have no tests.
A model that reviewed the checks, and wrote none of the arguments, gave the verdicts.

| What happens | Why it stays | Verdict |
|---|---|---|
| A job that runs as root escapes its confinement. Without root, jobs see each other's arguments | Root can undo any mount. `--job-user` takes that right away | It stands |
| Any submitter can have a worker's `--secret`, and a job can write one to its checkpoint or files | A job that is given a secret can encode it, so no mask keeps it from the job's author. To bind a secret to a team would be a feature | It stands |
| A stranger keeps a server busy, one token's large requests get others 429, or a guessed key is used up | Each ends in a delay or a refusal, never in another's jobs: see [access-5](access-5.md), [access-6](access-6.md) and [access-8](access-8.md). Bounds for each token would be a feature | It stands |
