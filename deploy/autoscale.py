#!/usr/bin/env python3
"""Keeps a cloud's group of workers as large as the jobs that it can run, and no larger.

The cloud is reached through `SCRIPT GROUP size | list | grow TO | remove NAME... | destroy`. The
group's workers carry the label group=GROUP, and have the names that `list` prints. SQUALL_SERVERS
and SQUALL_TOKEN, which has the role autoscaler, name the cluster. See docs/deploy.md.
"""

import argparse
import logging
import math
import sys
import time
from pathlib import Path

from autoscaler import standby
from autoscaler.budget import Budget, default_file, was_counted
from autoscaler.cloud import Cloud, CloudError
from autoscaler.cluster import GIVE_UP_AFTER_S, HASTY_CALL_S, BudgetedApi, Cluster
from autoscaler.scaler import Scaler, Settings
from squall import Client, DeniedError, InvalidError, NotFoundError, SquallError


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("script", help="such as deploy/aws/group.sh")
    add("group")
    add("--slots", type=int, metavar="N", help="of one machine")
    add("--max-machines", type=int, metavar="N")
    add(
        "--max-machine-hours",
        type=float,
        default=math.inf,
        metavar="N",
        help="before it has used so many, hand all jobs back, empty the group and exit",
    )
    add(
        "--hours-file",
        type=Path,
        metavar="FILE",
        help="keeps the hours used across restarts; default: one in ~/.local/state/squall",
    )
    add(
        "--boot-time",
        type=float,
        default=Settings.boot_time_s,
        metavar="SECONDS",
        help="remove a machine that has had no worker for so long; default: %(default)s",
    )
    add(
        "--every",
        type=float,
        default=Settings.every_s,
        metavar="SECONDS",
        help="between looks; default: %(default)s",
    )
    add("--tear-down", action="store_true", help="hand all jobs back, delete the group and exit")
    add(standby.OPTION, type=Path, help=argparse.SUPPRESS)
    add(standby.ID_OPTION, default="", help=argparse.SUPPRESS)
    options = parser.parse_args()
    for name in ("slots", "max_machines", "max_machine_hours", "boot_time", "every"):
        value, option = getattr(options, name), "--" + name.replace("_", "-")
        if value is None and not options.tear_down:
            parser.error(f"{option} is required.")
        if value is not None and not value > 0:
            parser.error(f"{option} must be above 0.")
    if options.every > 3600:
        parser.error("--every must be at most 3600.")
    return options


def open_budget(options: argparse.Namespace, client: Client) -> Budget:
    """A limit always has a file, or every restart would allow it all again.

    A count goes on when its limit is dropped, which relieves that limit's standby.
    """
    file = options.hours_file
    try:
        if not file and (options.max_machine_hours < math.inf or was_counted(options.group)):
            file = default_file(options.group, cluster_id(client))
        budget = Budget(options.max_machine_hours, file)
    except (OSError, RuntimeError, ValueError) as error:
        raise ValueError(
            f"The hours cannot be kept in {file or 'the default folder'}: {error}."
            " Name another with --hours-file."
        ) from error
    if file:
        logging.info("%.3f machine-hours so far. Delete %s to count from 0.", budget.hours, file)
    return budget


def cluster_id(client: Client) -> str | None:
    try:
        return str(client.call("/v1/cluster")["clusterId"])
    except DeniedError:
        raise
    except SquallError:
        return None


def make_scaler(
    options: argparse.Namespace, cloud: Cloud, budget: Budget, client: Client, hasty: Client
) -> Scaler:
    most = options.max_machines or sys.maxsize
    settings = Settings(options.slots, most, options.every, options.boot_time)
    cluster = Cluster(BudgetedApi(client, hasty, budget), options.group)
    return Scaler(cloud, cluster, settings, budget, time)


def stand_by(options: argparse.Namespace, client: Client, hasty: Client) -> None:
    sys.stdin.read()
    logging.warning("The autoscaler has ended. The group keeps its machines until the limit.")
    try:
        budget = standby.InheritedBudget(options.max_machine_hours, options.stand_by)
        cloud = standby.InheritedCloud(options.script, options.group, group_id=options.group_id)
        make_scaler(options, cloud, budget, client, hasty).stand_in()
    except standby.RelievedError as why:
        logging.info("%s", why)


def scale(options: argparse.Namespace, client: Client, hasty: Client) -> None:
    cloud = Cloud(options.script, options.group)
    # Only at the start is a failure taken for a mistake. Later ones are outlasted.
    cloud.size()
    cloud.names()
    budget = open_budget(options, client)
    scaler = make_scaler(options, cloud, budget, client, hasty)
    try:
        Cluster(BudgetedApi(client, hasty, budget), options.group).view(())
    except (DeniedError, InvalidError, NotFoundError):
        raise
    except SquallError as error:
        logging.warning("%s", error)
    second = None
    if budget.file and budget.limit_hours < math.inf:
        second = standby.start(budget.file, cloud.identity())
    (scaler.empty if options.tear_down else scaler.run)()
    if second:
        second.kill()
        second.communicate()
    if options.tear_down:
        cloud.destroy()
        logging.info("The group %s is deleted.", options.group)


def main() -> int:
    options = parse()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    try:
        with (
            Client(give_up_after_s=GIVE_UP_AFTER_S) as client,
            Client(give_up_after_s=min(GIVE_UP_AFTER_S, max(options.every, HASTY_CALL_S))) as hasty,
        ):
            (stand_by if options.stand_by else scale)(options, client, hasty)
    except (CloudError, OSError, SquallError, ValueError) as error:
        logging.error("%s", error)
        return 3 if isinstance(error, DeniedError) else 2
    except KeyboardInterrupt:
        until = " until the limit" if options.max_machine_hours < math.inf else ""
        logging.warning("The group keeps its machines%s. --tear-down removes them.", until)
        return 130
    return 0


if __name__ == "__main__":
    sys.exit(main())
