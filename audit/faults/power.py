"""Power cuts, in which a disk loses every write that was not synced."""

from audit.faults import disks
from audit.faults.hand import Hand
from audit.faults.volumes import Volume


def power_cut(hand: Hand) -> None:
    """A minority loses power. Then all do: at any moment, as they start, and after a catch-up."""
    everyone = hand.pick()
    minority = everyone[: hand.cluster.shape.minority]
    hand.kill(*everyone)
    volumes = {server: Volume(hand.cluster.disk(server).parent) for server in everyone}
    # A server takes a copy of its files for a restored disk, and may skip epochs.
    hand.note("forgot", servers=everyone)
    hand.start(*everyone)

    def cut(*servers: int) -> None:
        hand.kill(*servers)
        lost = [file for server in servers for file in volumes[server].cut_power()]
        hand.note("power cut", servers=servers, lost=lost)
        hand.reboot(*servers)
        hand.start(*servers)

    for servers in (minority, everyone):
        hand.expect_whole("all recover from a kill or a power cut")
        hand.pause(2, 8)
        cut(*servers)
    hand.await_listening(*hand.pick(1))
    hand.pause(0, 2)
    cut(*everyone)
    hand.expect_whole("all recover from a power cut as they start")

    hand.kill(*minority)
    hand.set_back(disks.wipe, *minority)
    hand.start(*minority)
    hand.expect_whole("an empty disk catches up")
    cut(*everyone)
    hand.expect_whole("all recover from a power cut after a catch-up")

    hand.kill(*everyone)
    for volume in volumes.values():
        volume.close()
    hand.start(*everyone)
