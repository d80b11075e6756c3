# Trust in a moved disk

Found by the models that searched 0.2.0 for bugs.

A disk was moved and trusted while one server was away. The copy that it left behind later started beside that server, looked just like a process restart,
and twelve acknowledged jobs were 404. No rule can tell the two apart afterwards, so that one trust is now refused.

`identity` lists each place where the disk has started since it last caught up: machine, boot and mark file. A place is dropped if it is this machine and the
boot is over or the file is gone. While another remains, `cluster trust` needs `--moved`, and the status says what to do first. A second start clears nothing.
A machine is known by its machine ID, host name, firmware UUID and network cards together, since clones share some of those.

Marks stay keyed by the data folder's path. Keyed by name, two copies of one recorded cluster on a machine would share them; a folder that moves on one machine counts as moved.

Tests: `OldDisksTest.aMovedDiskIsTrusted…` and `aDiskThatHasCaughtUpSince…`, `BootPlaceTest`, `faults/test_restarts.py`.

Cost: the flag is also needed after a change of host name or network card, in a new container, and at a first start after the upgrade that is also a reboot.
