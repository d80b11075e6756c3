# A capped queue waited minutes for its permits beside thousands of others

A lead of the models that searched 0.2.0 for bugs.

Shown on `TestCluster`, beside 2,000 capped queues whose jobs fitted no machine. Permits of all such queues moved for ever, so they shared one loan every 100 ms,
and a queue that had a machine waited its turn among them.

Since [t-core-1](t-core-1.md), permits move on only for a queue that a machine calls for, and those take their turns apart. Each server looks at 500 of the others a second.

Test: `UnusedPermitsTest.aQueueGetsItsPermitsSoonBesideThousandsThatFitNoMachine`.
