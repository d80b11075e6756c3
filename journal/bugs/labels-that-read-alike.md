# Two labels that read alike halted servers, one after another

halts-3. Found by a model that looked for ways to halt a server.

**How it showed.** A job required `{"a": "b=c", "a=b": "c"}`. When it left its lane, the board threw, and the server halted or stopped watching that partition.

**Cause.** A label's need was named `name=value`, so the line had one need twice, and the second removal found nothing.

**Fix.** The name has the label's length in it. A board that throws for any reason is built again from full hints, and the next question is planned whatever a listener does.

**Tests.** `BoardTest.needsThatReadAlikeAreKeptApart` and `aBoardThatHasThrownIsBuiltAgainFromFullHints`.

**Cost.** After an exception a server grants nothing from a partition until it has heard it again, which takes up to 1.5 s.
