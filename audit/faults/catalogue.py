"""Every fault, by the name that `--faults` takes."""

from collections.abc import Callable

from audit.faults import (
    backups,
    changes,
    crashes,
    cuts,
    disk_calls,
    links,
    machines,
    overload,
    power,
    regions,
    restarts,
    slowness,
)
from audit.faults.hand import Hand

FAULTS: dict[str, Callable[[Hand], None]] = {
    fault.__name__.replace("_", "-"): fault
    for fault in (
        crashes.kill,
        crashes.term,
        crashes.freeze,
        crashes.freeze_two,
        crashes.freeze_all,
        crashes.kill_all,
        crashes.kill_while_starting,
        crashes.no_leader,
        crashes.empty_disk,
        crashes.old_disk,
        crashes.damaged_disk,
        crashes.ambush,
        disk_calls.failing_reads,
        disk_calls.hung_reads,
        disk_calls.hung_syncs,
        power.power_cut,
        restarts.restart_while_away,
        restarts.long_absence,
        restarts.reboot_all,
        restarts.reboot_majority,
        restarts.reboot_while_away,
        restarts.only_copy_away,
        restarts.moved_disk,
        restarts.gone_back,
        cuts.cut_off,
        cuts.cut_all,
        cuts.cut_link,
        cuts.cut_one_way,
        cuts.dwindle,
        cuts.late_settings,
        regions.lose_region,
        links.slow_link,
        links.lossy_link,
        links.narrow_link,
        links.tenth_of_cpu,
        overload.flood,
        overload.flood_under_fire,
        overload.callers_leave,
        overload.deaf_callers,
        slowness.half_core_start,
        slowness.quarter_core_start,
        slowness.starve,
        slowness.stutter,
        slowness.stutter_beside_healthy,
        changes.rolling_restart,
        changes.add_and_remove,
        changes.move_under_fire,
        changes.lost_for_good,
        changes.new_machine,
        changes.replace_all,
        changes.die_in_turn,
        machines.die_in_finally,
        backups.backup,
        backups.backup_by_pages,
    )
}

_SLOWING = (disk_calls.__name__, links.__name__, overload.__name__, slowness.__name__)


def needs_network(name: str) -> bool:
    return FAULTS[name].__module__ in (cuts.__name__, links.__name__, regions.__name__)


def needs_mounts(name: str) -> bool:
    return FAULTS[name] is power.power_cut


def needs_relay(name: str) -> bool:
    return FAULTS[name] is links.slow_link


def inflict(hand: Hand, name: str) -> bool:
    """Returns whether the cluster became whole again."""
    hand.note("fault", name=name, slows=FAULTS[name].__module__ in _SLOWING)
    FAULTS[name](hand)
    whole = hand.expect_whole(f"all recover from {name}")
    hand.pause(0.5, 2)
    return whole
