"""One audited run: load and faults, then calm until every job has ended, then a census."""

import resource
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import asdict, dataclass
from pathlib import Path

from driver.network import Network
from driver.waiting import eventually

from audit.api import is_idle
from audit.clusters.founded import FoundedCluster, Shape
from audit.faults.catalogue import inflict, needs_mounts, needs_network, needs_relay
from audit.faults.hand import Hand
from audit.faults.volumes import keep_mounts_apart
from audit.load.broken_machines import Tester
from audit.load.campaigns import Capper, Chainer, Holder, Retrier, Triager
from audit.load.crowd import Crowd, Member
from audit.load.deleters import Archiver, Deleter
from audit.load.fixers import Fixer
from audit.load.followers import CommandFollower, Follower
from audit.load.hung_tests import Reaper
from audit.load.integrators import Integrator
from audit.load.json_workers import CampaignWorker, JsonWorker, Saver, SteadyWorker, Zombie
from audit.load.large_queues import BulkWorker, Steerer
from audit.load.moved_tests import Mover
from audit.load.outsiders import Outsider
from audit.load.owed_cases import Bailiff, Debtor
from audit.load.pipelines import Gater, Pooler, Rerunner, TeamLead, Waiver
from audit.load.real_workers import RealFleet
from audit.load.resumed_tests import LargeResumer, Resumer
from audit.load.stored_files import Builder, Wrecker
from audit.load.suites import Reclaimer, SuiteRunner
from audit.load.tenants import Tenant
from audit.load.users import Canceller, Reader, Submitter, Sweeper
from audit.restores import restore_backups

_DRAIN_S = 240
_DELETERS = 8
_RERUNNERS = 3
_DEBTORS = 5

_Kinds = dict[Callable[[Crowd], Member], int]


@dataclass(frozen=True)
class _Load:
    until_the_faults_end: _Kinds
    until_the_jobs_end: _Kinds


_MIXED = _Load(
    {
        Submitter: 4,
        Sweeper: 1,
        Reader: 3,
        Canceller: 1,
        Tenant: 1,
        Capper: 3,
        Holder: 2,
        Chainer: 2,
        Triager: 1,
        Retrier: 1,
        SteadyWorker: 4,
        Saver: 4,
    },
    {JsonWorker: 12, Zombie: 8, CampaignWorker: 16},
)
_PIPELINES = _Load({Pooler: 4, Gater: 4, TeamLead: 2}, {CampaignWorker: 16})
_LARGE_QUEUES = _Load(
    {Steerer: 2, Submitter: 1, Reader: 1, Canceller: 1, SteadyWorker: 2, Saver: 8},
    {BulkWorker: 12, JsonWorker: 2, Zombie: 4},
)


@dataclass(frozen=True)
class Plan:
    """Each fault is inflicted once, and then more at random until `seconds` have passed."""

    seed: int
    shape: Shape
    faults: Sequence[str]
    lease_s: int = 5
    seconds: float = 0
    deletes: bool = False
    pipelines: bool = False
    # These need `deletes`, since their jobs too are deleted.
    fleet: bool = False
    files: bool = False
    reports: bool = False
    updates: bool = False


def run(folder: Path, plan: Plan) -> Path:
    """Returns the record."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    relayed = plan.shape.regions or any(map(needs_relay, plan.faults))
    network = Network.apart() if relayed or any(map(needs_network, plan.faults)) else None
    if any(map(needs_mounts, plan.faults)):
        keep_mounts_apart()
    cluster = FoundedCluster(folder, plan.shape, plan.lease_s, network, relayed=relayed)
    with closing(cluster):
        cluster.addresses.positions = True
        cluster.recorder.note("run", unix_s=time.time(), **asdict(plan))
        crowd = Crowd(cluster, plan.seed)
        try:
            fleet, followers = _gather(crowd, plan), _follow(crowd, plan)
            outsiders = _invite(crowd, plan)
            hand = Hand(crowd, plan.lease_s)
            whole = _inflict(hand, plan)
            crowd.end(crowd.winding_down)
            # A late recovery stays on the record, but the jobs must be judged all the same.
            if whole or hand.expect_whole("all recover once the load has ended"):
                _take_census(crowd, outsiders)
                for follower in followers:
                    follower.catch_up()
            fleet.note_starts()
        finally:
            crowd.end(crowd.winding_down)
            crowd.end(crowd.finished)
    if any(folder.glob("*.backup")):
        restore_backups(cluster.record_path, cluster.admin_token.secret)
    return cluster.record_path


def _set_going(crowd: Crowd, load: _Load) -> None:
    for kinds, until in (
        (load.until_the_faults_end, crowd.winding_down),
        (load.until_the_jobs_end, crowd.finished),
    ):
        for kind, count in kinds.items():
            for _ in range(count):
                crowd.repeat(kind(crowd).step, until)


def _gather(crowd: Crowd, plan: Plan) -> RealFleet:
    # A queue is large by its share of one partition, so it takes few partitions to fill one soon.
    _set_going(crowd, _LARGE_QUEUES if plan.shape.partitions else _MIXED)
    if plan.pipelines:
        _set_going(crowd, _PIPELINES)
    fleet = RealFleet(crowd, plan.lease_s)
    crowd.repeat(fleet.feed, crowd.winding_down)
    crowd.repeat(fleet.harm, crowd.winding_down)
    return fleet


def _invite(crowd: Crowd, plan: Plan) -> list[Outsider]:
    kinds: list[type[Outsider]] = []
    if plan.deletes:
        kinds += [Archiver, *[Deleter] * _DELETERS]
    if plan.deletes and plan.pipelines:
        kinds += [Waiver, *[Rerunner] * _RERUNNERS]
    if plan.fleet:
        kinds += [SuiteRunner, Reclaimer, Tester, LargeResumer if plan.files else Resumer]
        kinds += [Reaper]
        kinds += [Mover]
    if plan.files:
        kinds += [Builder, Wrecker, Integrator, Integrator]
    if plan.reports:
        kinds += [Bailiff, *[Debtor] * _DEBTORS]
    if plan.updates:
        kinds += [Fixer]
    outsiders = [kind(crowd) for kind in kinds]
    for outsider in outsiders:
        crowd.repeat(outsider.step, crowd.winding_down)
    return outsiders


def _follow(crowd: Crowd, plan: Plan) -> list[Follower | CommandFollower]:
    # The checks must not see the jobs that are deleted.
    widest = {"queue": "sweeps"} if plan.deletes else {}
    followers = [Follower(crowd, widest), Follower(crowd, {"queue": "a"})]
    for follower in followers:
        crowd.repeat(follower.step, crowd.winding_down)
    return [*followers, CommandFollower(crowd, "b")]


def _inflict(hand: Hand, plan: Plan) -> bool:
    dice = hand.crowd.dice("order")
    deadline = time.monotonic() + plan.seconds
    waiting = dice.sample(plan.faults, len(plan.faults))
    time.sleep(3)
    while waiting or time.monotonic() < deadline:
        name = waiting.pop() if waiting else dice.choice(plan.faults)
        print(f"{hand.cluster.recorder.now():6.1f} s  {name}", file=sys.stderr, flush=True)
        if not inflict(hand, name):
            return False
    return True


def _take_census(crowd: Crowd, outsiders: list[Outsider]) -> None:
    for outsider in outsiders:
        outsider.clear()
    api, note = crowd.cluster.api(), crowd.cluster.recorder.note
    eventually(lambda: is_idle(api.settle("/v1/query/count", {})), _DRAIN_S)
    note("census", jobs=[job["id"] for job in api.all_jobs()])
    actions = [one for one in api.all_actions() if one["by"] not in crowd.unrecorded]
    note("actions", actions=actions)
    for by in ("team", "queue"):
        usage = api.persist(f"/v1/usage?by=USAGE_BY_{by.upper()}")
        note("usage", by=by, rows=usage.reply.get("rows", []))
    for sweep in crowd.sweeps:
        api.settle(f"/v1/sweeps/{sweep}")
