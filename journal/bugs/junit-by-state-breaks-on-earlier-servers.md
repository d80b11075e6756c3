# `results --state failed --format junit` breaks on servers of f2ec0117

**Open, with no test.** cases-6, found by a model that tried to break the fixes to gates.

**How it shows.** With the command upgraded before the servers, it prints half a document and exits with 2: "'in_doubt' is not a state".

**Cause.** `Selectors.orNotPassed` always adds that state. The changelog has the servers upgraded first.

**Direction.** Refuse such servers by name, by their API level, before printing anything.
