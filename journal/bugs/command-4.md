# The launcher overwrote the user's variables

Found by the models that searched 0.2.0 for bugs.

Bash exports a variable's new value if it came exported, so `build=1042 squall submit --env build` sent Squall's build folder. The launcher's `LC_ALL` also reached `--env LC_ALL` and `reproduce`.

`launch.sh` keeps the user's value of each name that the launchers set, and puts it back for the `exec`. That leaves the other scripts that source it as they are. The user's `LC_ALL` travels in
`SQUALL_USERS_LC_ALL`, from which `Invocation` restores it. `reproduce` gives a job no `LC_ALL`, as a worker gives none.

Tests: `InvocationTest`, which exports every word of the real scripts, so that a new variable which is missing from the list fails it; and `ReproduceTest`. No cost.
