# An input behind a link satisfied `--output`

answers-6, found by a model that tried to break [the fix that stores linked inputs](output-lacks-a-linked-input.md).

**How it showed.** A job linked its input into its build folder, and made nothing. `**/result.bin` matched the input's golden file, and the job passed.

**Cause.** Whatever was stored counted as a match.

**Fix.** An input's file is still stored, but counts only if the glob is just the name of its link.

**Test.** `InputsTest.aLinkedInputStandsForNoOutputThatTheJobDidNotMake`.

**Cost.** A folder that holds only links to inputs is no output, as in 0.4.0.
