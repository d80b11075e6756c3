# The checks of scripts miss some faulty forms, and refuse some sound ones

answers-10, answers-11, and seams-2 to -4, found by two models that tested the stricter checks of scripts. **Partly open.**

**Cause.** The checks read shell code by patterns, and not by its grammar.

**Mended,** at no cost, with rows in `InlineCodeTest`: a quoted value with a blank after a closed `$(…)`, and an ellipsis after `$SQUALL_PARAM_NAME`.

**These still pass untested,** as in 0.4.0: `if sbatch next.sh`, `X=1 sbatch next.sh`, and a script with carriage returns that lies in an input and is named only by a row's value. `SbatchTest.aScriptThatSubmitsAnotherInAConditionIsRefused` is expected to fail.

**These are refused, though sound,** and 0.4.0 accepted them:

- a quoted value with a blank after `trap` or `-e "…"`;
- a Slurm script that only copies or archives other scripts by a glob, or has `sbatch` in a usage text;
- `cd src && ./build.sh`, for a faulty namesake in a folder below;
- a script that sets its own variable after awk's `if`, in a sourced helper, or under `set -a`.

`InlineCodeTest.aQuotedValueMayHaveABlankAfterATrap` is expected to fail. The stricter checks stay, since they end false passes and each refusal names its cause.

**Left to try.** End "reads again" with its statement. Expand no glob in the arguments of `cp` and the like. Prefer the exact path to a namesake. Check rows' values as names of scripts.
