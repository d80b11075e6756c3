# The manual's `--setup` recipe cached half an archive

Found by a tester, a model, whose mock store cut one download short.

**How it showed.** 3 of 3 suites that always fail passed, since their failing test was in the missing part.

**Cause.** The recipe was `curl -fsS URL | tar -x`. The pipe loses curl's exit code, and GNU tar exits with 0 if a plain archive ends at or inside a header.

**Fix.** The recipe downloads to a file, and unpacks it only if curl succeeded. The page says why. A worker cannot add `pipefail`: not every `sh` has it, and scripts that pipe into `head` would begin to fail.

**The other pipes** in `docs/`, `examples/` and `deploy/` stay. The boot script's archive is gzipped, so a cut fails its check. The scripts of `deploy/` set `pipefail`. The rest end in `cmp`, or give no verdict.

**Test.** `SetupRecipeTest` in `tools/tests/test_manual.py`.

**Cost.** The archive takes room beside its files until it is unpacked.

## By rule

A recipe does not protect those who write their own pipe. `ScriptsTest.aSetupFailsIfAPipe…` shows the fault, and setups now run with `pipefail`.

| Option | |
|---|---|
| Refuse a setup with a `\|` at submission | It guesses from text, and refuses sound scripts |
| Always use bash | Dash's `echo` turns `\n` into a new line and bash's does not, so a generated test could silently become a comment |
| **`sh -o pipefail`; where `sh` lacks it, as on Debian 12, bash with `xpg_echo`** | Chosen. The launcher needs bash anyway |

**Cost.** `yes | head` now fails a setup, with the mend in its output. That fails no job. A script file that the setup calls needs its own `pipefail`.
