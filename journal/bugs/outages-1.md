# outages-1: a setting was undone by the command before it

Found by the models that searched 0.2.0 for bugs.

`fleet brake off` and then `fleet brake on` both exited with 0, and the brake ended up off. Caps, pools, drains and consolidation
were alike. The clients send a second copy of a call after a second of silence. These calls had no key, so the first copy was
carried out when it arrived, after the next command.

`SetFleet`, `SetQueue` and `SetPool` now take a key, which both clients draw. Partition 0 remembers it for the brake, caps and
pools, as it does an action's. For drains and consolidation the directory keeps a receipt, written in the same step as the change.
A compare-and-set was not enough, since a late copy's server reads the latest value first. Sending no second copy was not enough
either, as a call is also repeated after a 503 or a broken connection.

Tests: `SettingsOnceTest`, `ClusterTest.aLateCopyOfAChange…`, `OutcomesTest.everySettingCarriesAKeyOfItsOwn` and
`test_outcomes.py`.

Cost: the directory keeps its last 2,048 receipts, up to 42 KB, and a copy that arrives after that many other changes to drains,
tokens or servers counts as new. The fields are part of peer protocol 4. Entries without them apply as before. A server of 0.2.0
refuses `key` in JSON, so servers are upgraded before Python clients.
