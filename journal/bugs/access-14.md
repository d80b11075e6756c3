# Rotating the admin's token broke `up` and `cluster add`

Found by the models that searched 0.2.0 for bugs.

Both read only the folder's `admin.token`, and `up` wrote it over a newer token in `cluster.json`.

`up` now tries `admin.token`, then `SQUALL_TOKEN`, then the token that it last saved, and saves the first that the servers accept. The variable comes second because it may be another cluster's.
`cluster add` takes `--token` and `--token-file`. Both name `admin.token` if that is refused.

Test: `LocalFolderTest.upAndAddWorkOnceTheAdminsTokenIsRotated`. No cost.
