"""Servers that start while others are away, and must know whether their disks are current."""

import time
from collections.abc import Sequence

from driver.waiting import eventually

from audit.faults import disks
from audit.faults.hand import RECOVERY_S, Hand

_SERVES_WITHIN_S = 10


def restart_while_away(hand: Hand) -> None:
    """The largest minority is gone. The processes of one, some or all of the others restart."""
    servers, minority = hand.pick(), hand.cluster.shape.minority
    absent, others = servers[:minority], servers[minority:]
    hand.kill(*absent)
    for count in (1, hand.dice.randint(1, len(others)), len(others)):
        hand.pause(0, hand.dice.choice((0.1, 3)))
        restarting = hand.dice.sample(others, count)
        hand.kill(*restarting)
        if hand.dice.random() < 0.5:
            hand.start(*restarting)
            hand.pause(0.5, 4)
            hand.kill(*restarting)
        _start_promptly(hand, restarting)
    hand.start(*absent)


def long_absence(hand: Hand) -> None:
    """One is gone for a minute, and another restarts. The first returns as the other dies."""
    absent, other = hand.pick(2)
    hand.kill(absent)
    time.sleep(60)
    hand.kill(other)
    _start_promptly(hand, [other])
    hand.pause(2, 4)
    hand.kill(other)
    hand.start(absent)
    hand.expect_serving("a server that was long away serves without the dead one", absent)
    hand.expect_answers("the others answer for every partition")
    hand.start(other)


def reboot_all(hand: Hand) -> None:
    servers = hand.pick()
    hand.kill(*servers)
    hand.reboot(*servers)
    for server in servers:
        hand.start(server)
        hand.pause(0, 2)


def gone_back(hand: Hand) -> None:
    """All boot on old disks, which only callers' positions can show. Then the true disks return."""
    everyone = hand.pick()
    hand.back_up(*everyone)
    hand.pause(8, 10)

    def swap_disks() -> None:
        hand.kill(*everyone)
        hand.set_back(disks.swap, *everyone)
        hand.reboot(*everyone)

    swap_disks()
    hand.start_unsure(*everyone)
    named = eventually(lambda: "lacks acknowledged work" in hand.status(), RECOVERY_S)
    hand.expect("the status names servers that have gone back", named)
    hand.pause(6, 8)
    swap_disks()
    hand.start(*everyone)


def reboot_majority(hand: Hand) -> None:
    """All lose power, and only a majority returns."""
    servers, minority = hand.pick(), hand.cluster.shape.minority
    hand.kill(*servers)
    hand.reboot(*servers)
    _wait_for_trust(hand, servers[minority:], servers[:minority])


def reboot_while_away(hand: Hand) -> None:
    """With five replicas the other three are sure, so the second may lose its disk too."""
    absent, other = hand.pick(2)
    hand.kill(absent)
    hand.pause(0, 4)
    hand.kill(other)
    hand.reboot(other)
    if hand.cluster.shape.minority < 2:
        _wait_for_trust(hand, [other], [absent])
        return
    if hand.dice.random() < 0.5:
        hand.set_back(disks.wipe, other)
    hand.expect_answers("three of five answer for every partition")
    hand.start(other)
    hand.expect_serving("it catches up while another is away", other)
    hand.start(absent)


def only_copy_away(hand: Hand) -> None:
    """A bare majority commits. One of it forgets, and meets the stale while the rest are away."""
    forgetful, stale, absent = _cast(hand)
    hand.back_up(forgetful)
    _commit_and_die(hand, forgetful, stale, absent)
    hand.set_back(hand.dice.choice((disks.restore, disks.wipe)), forgetful)
    _meet_the_stale(hand, forgetful, stale, absent)


def moved_disk(hand: Hand) -> None:
    """The same, but its disk ran on another machine, and the copy starts on the first."""
    forgetful, stale, absent = _cast(hand)
    first_machine = hand.cluster.servers[forgetful].env
    hand.back_up(forgetful, moving=True)
    _commit_and_die(hand, forgetful, stale, absent)
    hand.set_back(disks.restore, forgetful)
    hand.cluster.servers[forgetful].env = first_machine
    _meet_the_stale(hand, forgetful, stale, absent)


def _cast(hand: Hand) -> tuple[int, list[int], list[int]]:
    forgetful, *others = hand.pick()
    return forgetful, others[: hand.cluster.shape.minority], others[hand.cluster.shape.minority :]


def _commit_and_die(hand: Hand, forgetful: int, stale: list[int], absent: list[int]) -> None:
    hand.kill(*stale)
    hand.pause(4, 6)
    hand.kill(forgetful, *absent)


def _meet_the_stale(hand: Hand, forgetful: int, stale: list[int], absent: list[int]) -> None:
    """It starts twice, since its first process must leave nothing that the second believes."""
    hand.start(*stale)
    for _ in range(2):
        hand.cluster.servers[forgetful].stop()
        hand.start_unsure(forgetful)
        hand.await_listening(forgetful)
        for server in absent:
            _expect_advice(hand, f"cluster remove {hand.cluster.names[server]} --lost")
        hand.pause(8, 12)
        _expect_waiting(hand, forgetful)
    hand.note("waking", servers=[forgetful])
    hand.start(*absent)


def _wait_for_trust(hand: Hand, unsure: Sequence[int], absent: Sequence[int]) -> None:
    cluster = hand.cluster
    # With a server to spare, some partitions have no absent replica to wait for.
    everywhere = cluster.shape.servers == cluster.shape.replicas
    (hand.start_unsure if everywhere else hand.start)(*unsure)
    hand.await_listening(*unsure)
    _expect_advice(hand, "cluster trust")
    hand.pause(5, 8)
    _expect_waiting(hand, *unsure)
    status = hand.status()
    for server in absent:
        trust, lost = status.find("cluster trust"), status.find(f"{cluster.names[server]} --lost")
        hand.expect("status offers trust, and then --lost of the absent", 0 <= trust < lost, status)
    hand.note("waking", servers=unsure)
    for server in unsure:
        # Those that are trusted may be enough to end its wait.
        if not hand.api.call("/healthz", server=server).ok:
            hand.expect_success(cluster.squall("cluster", "trust", cluster.names[server]))
    for server in unsure:
        hand.expect_serving("a trusted server serves", server)
    hand.expect_answers("the trusted answer for every partition")
    hand.pause(2, 4)
    hand.start(*absent)


def _start_promptly(hand: Hand, servers: Sequence[int]) -> None:
    started = hand.cluster.recorder.now()
    hand.start(*servers)
    for server in servers:
        hand.expect_serving("a restart does not wait for an absent server", server)
    served = eventually(lambda: hand.api.call("/v1/query/count", {}, servers[0]).ok, RECOVERY_S)
    hand.expect("a restarted server answers for every partition", served)
    took_s = hand.cluster.recorder.now() - started
    hand.note("timed", what="a restart serves", took_s=took_s, limit_s=_SERVES_WITHIN_S)


def _expect_waiting(hand: Hand, *servers: int) -> None:
    for server in servers:
        serving = hand.api.call("/healthz", server=server).ok
        hand.expect("a server that cannot be sure does not say that it serves", not serving)


def _expect_advice(hand: Hand, advice: str) -> None:
    named = eventually(lambda: advice in hand.status(), 60)
    hand.expect(f"cluster status advises '{advice}'", named, "" if named else hand.status())
