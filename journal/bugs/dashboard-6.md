# The job's page hid output

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A long line followed by a carriage return and `ok` showed as `ok`. Text after an unfinished `ESC _` was dropped.

**Cause.** It kept only the last part of a line, and took an unfinished sequence to run to the line's end.

**Fix.** It moves a cursor, as a terminal does, and removes only sequences that end.

**Test.** "output that nothing wrote over is shown", in `tools/web/truth.test.js`.

**Cost.** None.
