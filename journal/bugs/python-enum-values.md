# In Python, a member of an Enum of strings had two spellings

Found by a tester, a model, in the fix of [python-filter-values](python-filter-values.md).

**How it showed.** Jobs got `Firmware.GOOD` in place of `4.1`, and `where_not` then spared none of them from a cancel.

**Cause.** Rows and products were written with `str`, which gives a member's name. Filters were written by JSON, which gives its value.

**Fix.** All give the value.

**Test.** `test_a_member_of_an_enum_of_strings_is_its_value_in_a_row`.

**Cost.** A program that relied on the names must pass `str(member)`.
