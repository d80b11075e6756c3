# gates-3: one pattern killed servers

Found by the models that searched 0.2.0 for bugs.

`failures --pattern '((a{1000})\Q\E{1000})\Q\E{1000}'` ran a server out of memory. The library writes counts out in full, and the
guard before it multiplied a count only if `)` came directly before. It also ignored the length of what is repeated, so 950
letters under two counts of 220 passed too.

The guard now bounds the pattern's length when written out. A count multiplies all that precedes it, unless the character before
it can only end a single character or class. The library's parser is private, so its tree cannot be measured instead.
`FailuresTest.aPatternThatIsBadOrCostlyIsRefused` has both patterns.

The bound is cautious: many counted groups side by side are refused as too large though they would fit.
