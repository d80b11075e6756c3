# A replaced server waited as a spare for ever

admin-4 and admin-6, found by a model that tested the operator's tools.

**How it showed.** A `--join` server was replaced, deleted its data, and logged that it waited as a spare. When another server died it was not admitted, and the cluster stayed on two copies.

**Causes.** With the operator's own certificates, its only key was barred, and it took that refusal for "no vacancy". And it forgot the servers that it knew, so it asked only at its `--join` address, which had died.

**Fix.** A join lifts the bar on a key that was only superseded. That needed a join to give nothing without a vacancy, which came first. The folder keeps the URLs that it last knew, and no longer deletes certificates, which may be the operator's.

**Cost.** Without TLS, such a spare shows its token at those addresses too, as any client does at those that it has learnt.

**Tests.** `HealingTest.aServerThatWasReplacedIsAdmittedAgainWithTheSameKey`, and `test_a_replaced_server_asks_those_that_it_knew_though_its_first_has_died`.
