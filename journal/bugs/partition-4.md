# partition-4: jobs that fit no machine starved a capped queue or a pool

Found by the models that searched 0.2.0 for bugs.

Permits went to the oldest lane, and left it only if its partition's counts stood still for 500 ms, which any traffic there
prevented. If they did leave, the old lane claimed them back 5 ms later, before a second kind of permit or a distant server's
grant could use them. A sweep that fitted one slot likewise kept 19 of a pool's 20.

Each server now judges every lane by what it makes of permits (`PermitUse`, `Claim`). One that leaves them unused may claim only
one, and four times as many whenever it runs out. One that starts nothing for 500 ms, with permits at hand or going to lanes
behind it, also rests: it comes after all others, for a time that doubles up to 2 s for each partition, and then has another try.
The broker lends what no claim covers. Moving the unused permits alone was not enough, as they were claimed back at once, and with
no claim at all a busy fleet would have lost the order of priorities.

`UnusedPermitsTest` shows steady traffic, caps of 1 and 2, both kinds together, the sweep on one slot, and that priorities and the
whole cap come back.

The cost: while a cap is full, jobs whose machines have just come may wait out one rest. No format changes.
