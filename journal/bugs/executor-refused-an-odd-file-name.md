# One file name that was not UTF-8 stopped every Executor call

Found by a model that tested the latest fixes (sent-5). [A fix](executor-hid-a-packages-data.md) caused it, and no release had it.

**How it showed.** A package had a fixture with a Latin-1 name, and `submit` raised `UnicodeEncodeError`.

**Cause.** A zip's names are text.

**Fix.** Each byte of a name travels as one character, and the job turns it back. It costs nothing.

**Test.** `test_a_call_finds_the_files_beside_its_code`.
