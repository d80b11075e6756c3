# A clean CSV was refused beside `awk '{print}'`

Found by the models that searched 0.2.0 for bugs.

Any name in braces that matched no column made the header doubtful, and the file was refused.

Braces in quotes within an argument, in `--env`, or in the arguments of awk and jq no longer count against a header, and earn only the warning. A bare `{test}` still does, since without it a file with
no header would lose its first test.

Test: `EachFileTest.bracesOfAnotherLanguageCastNoDoubtOnAHeader`. Cost: a file with no header, whose first line looks like names, gets only a warning if the job's placeholders are all in such places.
