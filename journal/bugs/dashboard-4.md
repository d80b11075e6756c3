# Backticks in a label were taken for markup

Found by the models that searched 0.2.0 for bugs.

**How it showed.** An alert showed a label without its backticks.

**Cause.** Any pair of backticks was set as code.

**Fix.** Only a `squall` command at the start of a word is.

**Test.** "backticks in a label stay text", in `tools/web/truth.test.js`.

**Cost.** None.
