"""What an operator does to a cluster under load, by the steps in docs/operations.md."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from driver.waiting import eventually

from audit.faults.hand import RECOVERY_S, Hand
from audit.load.bystanders import Commander, PatientSubmitter
from audit.load.real_workers import STEADY_WORKER
from audit.record import Json

# Longer than a server lets a call wait for its partition.
_PATIENCE_IN_A_ROLL_S = 5


def rolling_restart(hand: Hand) -> None:
    over = threading.Event()
    hand.cluster.addresses.least_timeout_s = _PATIENCE_IN_A_ROLL_S
    hand.note("rolling")
    for user in (Commander, Commander, PatientSubmitter, PatientSubmitter):
        hand.crowd.repeat(user(hand.crowd).step, over)
    for server in hand.pick():
        hand.term(server)
        hand.start(server)
        hand.expect_serving("a restarted server serves", server)
    hand.crowd.end(over)
    hand.note("rolled")
    hand.cluster.addresses.least_timeout_s = 0


def add_and_remove(hand: Hand) -> None:
    _replace_live(hand, *hand.pick(1))


def _replace_live(hand: Hand, leaver: int) -> None:
    _add(hand, hand.cluster.vacancy)
    _expect_even(hand)
    hand.expect_success(_remove(hand, leaver, "--wait"))
    _retire(hand, leaver)
    _expect_even(hand)


def move_under_fire(hand: Hand) -> None:
    """A server is added and another removed at once, and servers die while the replicas move."""
    leaver, *stayers = hand.pick()
    joiner = hand.cluster.vacancy
    _add(hand, joiner)
    hand.expect_serving("a new server serves", joiner)
    with ThreadPoolExecutor() as background:
        removal = background.submit(_remove, hand, leaver, "--wait")
        # A removal may be refused while a server is down, so the kills wait until it has begun.
        eventually(lambda: removal.done() or _state_of(hand, leaver) in ("leaving", ""), RECOVERY_S)
        for victim in hand.dice.sample([joiner, *stayers], 2):
            hand.pause(0, 1.5)
            hand.kill(victim)
            hand.start(victim)
            hand.expect_serving("a server that died during a move serves again", victim)
        hand.expect_success(removal.result())
    _retire(hand, leaver)
    _expect_even(hand)


def lost_for_good(hand: Hand) -> None:
    _replace_dead(hand, *hand.pick(1))


def _replace_dead(hand: Hand, lost: int) -> None:
    hand.kill(lost)
    hand.note("forgot", servers=[lost])
    eventually(lambda: _state_of(hand, lost) == "unreachable", RECOVERY_S)
    hand.expect_success(_remove(hand, lost, "--lost"))
    _add(hand, hand.cluster.vacancy)
    _retire(hand, lost)
    _expect_even(hand)


def replace_all(hand: Hand) -> None:
    """No address is left that the running workers and commands were given."""
    for server in hand.pick():
        hand.dice.choice((_replace_live, _replace_dead))(hand, server)
    _expect_a_worker(hand)


def die_in_turn(hand: Hand) -> None:
    """Every server in turn is gone for good, and a blank one boots. Nobody gives a command."""
    cluster = hand.cluster
    name = f"spares-{hand.dice.getrandbits(32)}"
    made = cluster.squall("token", "create", name, "--role", "join", "--dir", str(cluster.home))
    hand.expect_success(made)
    (token := cluster.folder / f"{name}.token").write_text(made.stdout)
    for dead in hand.pick():
        _leave_to_a_spare(hand, dead, token)
    _expect_a_worker(hand)


def _leave_to_a_spare(hand: Hand, dead: int, token: Path) -> None:
    cluster, spare = hand.cluster, hand.cluster.vacancy
    hand.kill(dead)
    hand.note("forgot", servers=[dead])
    hand.note("away", servers=[spare])
    cluster.boot_spare(spare, token)
    hand.expect("a spare is admitted", eventually(lambda: cluster.has_joined(spare), RECOVERY_S))
    hand.note("waking", servers=[spare])
    cluster.enlist(spare)
    left = eventually(lambda: not _state_of(hand, dead), RECOVERY_S)
    hand.expect("a dead server is retired", left, "" if left else hand.status())
    _retire(hand, dead)
    _expect_even(hand)


def _expect_a_worker(hand: Hand) -> None:
    query = {"labels": {"name": STEADY_WORKER}, "machines": 1}
    followed = eventually(
        lambda: hand.api.call("/v1/query/fleet", query).reply.get("machines"), RECOVERY_S
    )
    hand.expect("a worker follows the servers to new addresses", followed)


def new_machine(hand: Hand) -> None:
    """A server's whole folder is gone, and is written again under its old name and address."""
    (server,) = hand.pick(1)
    hand.kill(server)
    hand.cluster.erase(server)
    hand.reboot(server)
    hand.expect_success(hand.cluster.add(server))
    hand.start(server)


def _add(hand: Hand, server: int) -> None:
    hand.expect_success(hand.cluster.add(server))
    hand.note("away", servers=[server])
    hand.start(server)
    hand.cluster.enlist(server)


def _remove(hand: Hand, server: int, option: str) -> subprocess.CompletedProcess[str]:
    return hand.cluster.squall("cluster", "remove", hand.cluster.names[server], option)


def _retire(hand: Hand, server: int) -> None:
    hand.cluster.delist(server)
    hand.cluster.servers[server].stop()
    hand.cluster.erase(server)
    hand.cluster.rename(server)
    hand.note("gone", servers=[server])


def _expect_even(hand: Hand) -> None:
    """Counts for itself, rather than trust `balanced`."""
    cluster = hand.cluster
    names = {cluster.names[server] for server in cluster.addresses.members}
    hand.expect_whole("all recover from a change of servers")
    even = eventually(lambda: is_even(_view(hand), names, cluster.shape.replicas), RECOVERY_S)
    hand.expect("replicas and leaders become even", even, "" if even else hand.status())


def is_even(status: Json, names: set[str], replicas: int) -> bool:
    partitions = status.get("partitions", [])
    voters = [one.get("voters", []) for one in partitions]
    held = [sum(name in group for group in voters) for name in names]
    led = [sum(one.get("leader") == name for one in partitions) for name in names]
    return (
        {server["name"] for server in status.get("servers", [])} == names
        and all(len(names.intersection(group)) == len(group) == replicas for group in voters)
        and sum(led) == len(partitions)
        and all(max(shares) - min(shares) <= 1 for shares in (held, led))
    )


def _view(hand: Hand) -> Json:
    return hand.api.settle("/v1/cluster").reply


def _state_of(hand: Hand, server: int) -> str:
    states = {one["name"]: str(one["state"]) for one in _view(hand).get("servers", [])}
    return states.get(hand.cluster.names[server], "")
