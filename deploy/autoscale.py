#!/usr/bin/env python3
"""Keeps groups of cloud machines as large as the jobs that they can run, and no larger.

Name one group with its script, or several in a file for --groups. A cloud is reached through
`SCRIPT GROUP size | list | grow TO | remove NAME... | destroy`. A group's workers carry the label
group=GROUP, and have the names that `list` prints. SQUALL_SERVERS and SQUALL_TOKEN, which has the
role autoscaler, name the cluster. See docs/renting.md.
"""

import argparse
import logging
import math
import signal
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack
from importlib.util import find_spec
from pathlib import Path

if not find_spec("squall"):
    client = Path(__file__).resolve().parent.parent / "clients/python"
    print(f"The autoscaler needs Squall's Python client: pip install {client}", file=sys.stderr)
    sys.exit(2)

from autoscaler import count_file, groups_file, standby
from autoscaler.budget import Budget, Limits
from autoscaler.cloud import Cloud, CloudError
from autoscaler.cluster import GIVE_UP_AFTER_S, HASTY_CALL_S, BudgetedApi, Cluster
from autoscaler.scaler import Scaler
from autoscaler.settings import GroupSpec, Settings
from squall import Client, DeniedError, InvalidError, NotFoundError, SquallError


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("script", nargs="?", help="such as deploy/aws/group.sh")
    add("group", nargs="?")
    add("--slots", type=int, metavar="N", help="of one machine")
    add("--max-machines", type=int, metavar="N")
    add("--price", type=float, metavar="N", help="of one machine for an hour")
    add("--groups", type=Path, metavar="FILE", help="in place of all those: a TOML file of groups")
    add(
        "--to-deadline",
        action="store_true",
        help="for a sweep with a deadline, rent only what ends it in time",
    )
    add(
        "--max-machine-hours",
        type=float,
        default=math.inf,
        metavar="N",
        help="before it has used so many, hand all jobs back, empty the groups and exit",
    )
    add(
        "--max-cost",
        type=float,
        default=math.inf,
        metavar="N",
        help="the same, before they have cost so much",
    )
    add(
        "--hours-file",
        type=Path,
        metavar="FILE",
        help="keeps the hours and the cost across restarts; default: one in ~/.local/state/squall",
    )
    add(
        "--boot-time",
        type=float,
        default=Settings.boot_time_s,
        metavar="SECONDS",
        help="give up on a machine that has not come, or has had no worker, for so long;"
        " default: %(default)s",
    )
    add(
        "--every",
        type=float,
        default=Settings.every_s,
        metavar="SECONDS",
        help="between looks; default: %(default)s",
    )
    add("--tear-down", action="store_true", help="hand all jobs back, delete the groups and exit")
    add(standby.OPTION, type=Path, help=argparse.SUPPRESS)
    return parser


def parse() -> argparse.Namespace:
    parser = make_parser()
    options = parser.parse_intermixed_args()
    of_one = (options.script, options.slots, options.max_machines, options.price)
    if options.groups and any(it is not None for it in of_one):
        parser.error("With --groups, the file has each group's script, slots, maximum and price.")
    if not options.groups and not options.group:
        parser.error("Name a script and a group, or give --groups FILE.")
    for name in ("slots", "max_machines", "max_machine_hours", "max_cost", "boot_time", "every"):
        value, option = getattr(options, name), "--" + name.replace("_", "-")
        if value is None and not options.tear_down and not options.groups:
            parser.error(f"{option} is required.")
        if value is not None and not value > 0:
            parser.error(f"{option} must be above 0.")
    if options.price is not None and not 0 <= options.price < math.inf:
        parser.error("--price must be 0 or more.")
    if options.max_cost < math.inf and not options.groups and options.price is None:
        parser.error("--max-cost needs the machines' --price.")
    if options.every > 3600:
        parser.error("--every must be at most 3600.")
    options.limits = Limits(options.max_machine_hours, options.max_cost)
    return options


def read_groups(options: argparse.Namespace) -> list[GroupSpec]:
    if options.groups:
        return groups_file.read(options.groups, needs_prices=options.max_cost < math.inf)
    most = options.max_machines or sys.maxsize
    return [GroupSpec(options.group, options.script, options.slots or 1, most, options.price or 0)]


def open_budget(
    options: argparse.Namespace, specs: Sequence[GroupSpec], client: Client, stack: ExitStack
) -> Budget:
    """A limit always has a file, or every restart would allow it all again.

    A count goes on when its limit is dropped, which relieves that limit's standby.
    """
    file, names = options.hours_file, [spec.name for spec in specs]
    try:
        if not file and (options.limits or count_file.was_counted(names)):
            file = count_file.default_file(names, cluster_id(client))
        if file:
            stack.enter_context(count_file.sole_use(file))
        budget = Budget(options.limits, {spec.name: spec.price for spec in specs}, file)
    except (OSError, RuntimeError, ValueError) as error:
        raise ValueError(
            f"The hours cannot be kept in {file or 'the default folder'}: {error}."
            " --hours-file names another file."
        ) from error
    if file:
        logging.info("%s so far. Delete %s to count from 0.", budget, file)
    return budget


def cluster_id(client: Client) -> str | None:
    try:
        return str(client.call("/v1/cluster")["clusterId"])
    except DeniedError:
        raise
    except SquallError:
        return None


def settings(options: argparse.Namespace) -> Settings:
    return Settings(options.every, options.boot_time, options.to_deadline)


def stand_by(options: argparse.Namespace, client: Client, hasty: Client) -> None:
    clouds = standby.inherit(sys.stdin.read())
    logging.warning("The autoscaler has ended. The groups keep their machines until the limit.")
    try:
        prices = {cloud.spec.name: cloud.spec.price for cloud in clouds}
        budget = standby.InheritedBudget(options.limits, prices, options.stand_by)
        api = BudgetedApi(client, hasty, budget)
        Scaler(clouds, api, settings(options), budget, time).stand_in()
    except standby.RelievedError as why:
        logging.info("%s", why)


def scale(
    options: argparse.Namespace, specs: Sequence[GroupSpec], client: Client, hasty: Client
) -> None:
    clouds = [Cloud(spec) for spec in specs]
    # Only at the start is a failure taken for a mistake. Later ones are outlasted.
    for cloud in clouds:
        cloud.size()
        cloud.names()
    with ExitStack() as stack:
        budget = open_budget(options, specs, client, stack)
        stack.callback(logging.info, "%s in all.", budget)
        api = BudgetedApi(client, hasty, budget)
        scaler = Scaler(clouds, api, settings(options), budget, time)
        try:
            Cluster(api, specs[0].name).view(())
        except (DeniedError, InvalidError, NotFoundError):
            raise
        except SquallError as error:
            logging.warning("%s", error)
        second = standby.start(budget.file, clouds) if budget.file and budget.limits else None
        (scaler.empty if options.tear_down else scaler.run)()
        if second:
            second.kill()
            second.communicate()
    for cloud in clouds if options.tear_down else ():
        cloud.destroy()
        logging.info("The group %s is deleted.", cloud.spec.name)


def interrupt(number: int, _: object) -> None:
    raise KeyboardInterrupt(number)


def main() -> int:
    options = parse()
    signal.signal(signal.SIGTERM, interrupt)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    try:
        specs = [] if options.stand_by else read_groups(options)
        with (
            Client(give_up_after_s=GIVE_UP_AFTER_S) as client,
            Client(give_up_after_s=min(GIVE_UP_AFTER_S, max(options.every, HASTY_CALL_S))) as hasty,
        ):
            if options.stand_by:
                stand_by(options, client, hasty)
            else:
                scale(options, specs, client, hasty)
    except (CloudError, OSError, SquallError, ValueError) as error:
        logging.error("%s", error)
        return 3 if isinstance(error, DeniedError) else 2
    except KeyboardInterrupt as why:
        until = " until the limit" if options.limits and not options.stand_by else ""
        logging.warning("The groups keep their machines%s. --tear-down removes them.", until)
        return 128 + int(why.args[0] if why.args else signal.SIGINT)
    return 0


if __name__ == "__main__":
    sys.exit(main())
