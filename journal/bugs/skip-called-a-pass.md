# A second run that skipped itself was said to have passed

A lead of a model that tested broken machines. The attempt's detail read "it passed, as a second run" for a skip too, above a failure that rightly stood.
The worker now words it by the rule that the partition uses. `TrueFailuresTest.aSecondRunThatSkipsItselfIsNotSaidToHavePassed` shows it.
