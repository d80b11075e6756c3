# In Python, `where_not={"a": [True]}` left nothing out

Found by a tester, a model, who counted a sweep over `[True, False]` with that filter. A `cancel` would have taken the jobs that were to be spared.

**Cause.** `sweep` stores `str(value)`, so "True" and "None". A filter sent its values as JSON, which the server read as "true" and as empty.
`rerun(params=...)` did the same. And values given as an iterator were used up by the first call, so that the second spared nothing.

**Fix.** A `Selection` turns its values into text when it is made, and so does `rerun`. Numbers are spelled as `sweep` spells them. Any other value that is not text raises `TypeError`, which gives the spelling.
The Java client takes only strings.

**Not done.** Sending "True". Rows from a JSON file, tags and earlier reruns have "true", so either choice would silently miss some stored sweeps.

**Test.** `test_a_value_with_two_spellings_never_reaches_a_filter_or_a_rerun` and `test_a_selection_spares_the_same_values_at_each_use`.

**Cost.** A program that gave `True` where the signature asks for text must now give "True" or "true".
