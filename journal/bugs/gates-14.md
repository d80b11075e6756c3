# gates-14: names were folded in two ways

Found by the models that searched 0.2.0 for bugs.

`cancel --where 'İslem!=keep'` cancelled every job. The command and the front lowered keys with `toLowerCase`, which makes two
characters of `İ`, while partitions compare with `equalsIgnoreCase`.

`Columns.fold` lowers letter by letter, by the rule of `equalsIgnoreCase`, and the command and the front use it. Partitions are
unchanged, so old entries apply as they did. See `SweepTest.aConditionFindsAColumnWhoseNameHasNoSimpleLowerCase`, and
`ColumnsTest`, which checks every letter. It costs nothing.
