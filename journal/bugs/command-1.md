# A shell's `${test}` was replaced by the column

Found by the models that searched 0.2.0 for bugs.

In `sh -c 'test="$SQUALL_PARAM_TEST"; grep "${test}" ...'` the braces were filled in, which left `$usb`. That is empty, and a failing test passed.

`Placeholders.check` now refuses `${index}` and `${column}` in a command or a variable's value, in the command and at the servers. Filling in is unchanged, so stored sweeps and
their reruns run as they did.

Tests: `GateTest.aShellsVariableThatIsNamedLikeAColumnIsRefused`, and a row of `SubmitTest`. Cost: a dollar sign directly before a value needs a script,
with `\$$SQUALL_PARAM_NAME`.
