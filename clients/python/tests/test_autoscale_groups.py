"""Several groups, deadlines and other autoscalers, on simulated time."""

import logging
import math
import os
import tempfile
import time
import unittest
from dataclasses import replace
from pathlib import Path
from unittest import mock

from autoscaler.cluster import BEGAN, FAILING, UNSTARTED
from autoscaler.count_file import default_file, sole_use
from autoscaler.scaler import Scaler
from autoscaler.steps import FIRST_STEP, MOST_UNPROVEN
from known_issues import known_issue
from pretend_cloud import SLOTS, Sweep, World

HOUR = 3600
BOOT_TIME = 300


def with_fallback(*sweeps: Sweep, stock: float = math.inf) -> tuple[World, World]:
    spot = World(sweeps=list(sweeps), stock=stock)
    spot.spec = replace(spot.spec, price=1)
    return spot, spot.beside("sure", fallback=True, price=3)


def restock(world: World, stock: float = math.inf) -> None:
    world.stock = stock
    world.deliver(world.boot_s)


class QuietTest(unittest.TestCase):
    def setUp(self) -> None:
        logging.disable(logging.WARNING)
        self.addCleanup(logging.disable, logging.NOTSET)


class OneGroupTest(QuietTest):
    def test_machines_that_hold_jobs_and_begin_none_stay_at_the_first_step(self) -> None:
        world = World(sweeps=[Sweep(3_000_000, progress=UNSTARTED)])
        world.run(world.scaler(), HOUR)
        self.assertEqual(world.peak, FIRST_STEP)

    def test_so_do_those_whose_jobs_all_fail(self) -> None:
        world = World(sweeps=[Sweep(3_000_000, progress=FAILING)])
        world.run(world.scaler(), HOUR)
        self.assertEqual(world.peak, FIRST_STEP)

    def test_jobs_that_fail_only_later_stop_the_growth_then(self) -> None:
        world = World(sweeps=[Sweep(3_000_000, progress=BEGAN)])
        scaler = world.scaler()
        while world.size <= FIRST_STEP:
            world.run(scaler, 1)
        size, world.sweeps[0].progress = world.size, FAILING
        world.run(scaler, HOUR)
        self.assertEqual(world.peak, size)

    def test_jobs_that_never_save_or_end_get_three_steps(self) -> None:
        world = World(sweeps=[Sweep(3_000_000, progress=BEGAN)])
        world.run(world.scaler(), HOUR)
        self.assertEqual(world.peak, MOST_UNPROVEN)

    def test_it_does_not_grow_for_jobs_that_its_workers_lack_the_ability_for(self) -> None:
        world = World(sweeps=[Sweep(3_000_000, {"abilities": ["ABILITY_IMAGES"]}, stuck=True)])
        world.add(3)
        world.run(world.scaler(), 500)
        self.assertEqual((world.peak, world.size), (3, 0))

    def test_an_order_falls_with_the_demand_and_stops_no_machine(self) -> None:
        world = World(sweeps=[Sweep(2 * SLOTS), Sweep(8 * SLOTS)], stock=2)
        scaler = world.scaler()
        world.run(scaler, 600)
        self.assertEqual(world.size, 10)
        world.sweeps[1].jobs = 3 * SLOTS
        world.run(scaler, 45)
        self.assertEqual(world.size, 5)
        world.end(world.sweeps[1])
        world.run(scaler, 45)
        self.assertEqual((world.size, world.working(), world.jobs_killed), (2, 2, 0))

    def test_an_order_stands_while_the_leases_of_vanished_machines_run_out(self) -> None:
        world = World(sweeps=[Sweep(20 * SLOTS)], extras={"runningSlots": str(20 * SLOTS)})
        world.add(20)
        scaler = world.scaler()
        scaler.look()
        world.stock = 10
        world.reclaim(10)
        world.sweeps[0].jobs = 0
        world.run(scaler, 60)
        self.assertEqual(world.size, 20)

    def test_steady_reclaims_do_not_keep_machines_that_have_no_worker(self) -> None:
        world = World(sweeps=[Sweep(50 * SLOTS)])
        world.add(50)
        scaler = world.scaler()
        name, dud = list(world.machines.items())[-1]
        dud.let_go()
        dud.joins_s = math.inf
        for _ in range(25):
            world.run(scaler, 1)
            world.reclaim(1)
            restock(world)
        self.assertNotIn(name, world.machines)

    def test_a_slow_machine_is_replaced_unless_the_cloud_has_no_other(self) -> None:
        for stock, rented in ((math.inf, 21), (20, 20)):
            world = World(sweeps=[Sweep((20 + (stock == 20)) * SLOTS)], stock=stock)
            scaler = world.scaler()
            world.run(scaler, 1_200)
            next(iter(world.machines.values())).is_slow = True
            world.run(scaler, 600)
            self.assertEqual((world.rented, world.working(), world.jobs_killed), (rented, 20, 0))
            self.assertEqual(any(it.is_slow for it in world.machines.values()), stock == 20)


class GroupsTest(QuietTest):
    def test_each_job_counts_once_and_goes_to_the_first_group_with_room(self) -> None:
        first = World(sweeps=[Sweep(50 * SLOTS)])
        second, third = first.beside("second", max_machines=100), first.beside("third")
        first.run(first.scaler(max_machines=30), HOUR)
        self.assertEqual([it.rented for it in (first, second, third)], [30, 20, 0])

    def test_a_dear_group_is_rented_only_for_the_jobs_that_need_it(self) -> None:
        plain = World(sweeps=[Sweep(8, {"use": {"fpga": 1}}), Sweep(6 * SLOTS)])
        dear = plain.beside("dear", {"fpga": 2})
        plain.run(plain.scaler(), HOUR)
        self.assertEqual((plain.rented, dear.rented, plain.sweeps[0].jobs), (6, 4, 0))

    def test_a_dedicated_group_takes_no_overflow(self) -> None:
        plain = World(sweeps=[Sweep(60 * SLOTS)])
        dear = plain.beside("dear", {"fpga": 2}, dedicated=True)
        plain.run(plain.scaler(max_machines=6), HOUR)
        self.assertEqual((plain.rented, dear.rented), (6, 0))

    def test_no_fallback_is_rented_while_orders_are_filled(self) -> None:
        spot, sure = with_fallback(Sweep(3_000_000))
        scaler = spot.scaler(max_machines=2_000)
        while spot.now_s < HOUR:
            spot.run(scaler, 60)
            spot.reclaim(spot.working() // 50)
            restock(spot)
        self.assertEqual((spot.peak, sure.rented), (2_000, 0))

    def test_a_fallback_covers_the_shortfall_after_the_boot_time_and_is_given_back(self) -> None:
        spot, sure = with_fallback(Sweep(100 * SLOTS))
        sure.save_s = 250
        scaler = spot.scaler()
        spot.run(scaler, HOUR)
        spot.stock = 40
        spot.reclaim(60)
        spot.run(scaler, BOOT_TIME - 30)
        self.assertEqual(sure.rented, 0)
        spot.run(scaler, HOUR)
        self.assertEqual((spot.size, sure.rented, sure.working()), (100, 60, 60))

        restock(spot, 70)
        spot.run(scaler, 600)
        self.assertEqual((spot.working(), sure.size), (70, 30))
        restock(spot)
        spot.run(scaler, 600)
        self.assertEqual((spot.working(), spot.rented, sure.size, sure.rented), (100, 160, 0, 60))
        self.assertEqual(sure.jobs_killed, 0)

    def test_it_covers_no_more_than_the_maximum_that_it_stands_in_for(self) -> None:
        for needs in ({}, {"memoryMib": 1_000}):
            spot, sure = with_fallback(Sweep(3_000_000, needs), stock=0)
            spot.run(spot.scaler(max_machines=70), HOUR)
            self.assertEqual((sure.rented, sure.working()), (70, 70))

    def test_it_covers_for_a_cloud_that_refuses_or_does_not_answer(self) -> None:
        for trouble in ({"quota": 0}, {"slower_calls_s": {"list": math.inf}}):
            spot, sure = with_fallback(Sweep(5 * SLOTS))
            vars(spot).update(trouble)
            spot.run(spot.scaler(), 2 * HOUR)
            self.assertEqual((spot.rented, sure.rented, sure.working()), (0, 5, 5))

    def test_jobs_that_cannot_save_end_on_the_fallback_which_takes_no_more(self) -> None:
        spot, sure = with_fallback(Sweep(5 * SLOTS, can_save=False), stock=0)
        scaler = spot.scaler()
        spot.run(scaler, HOUR)
        restock(spot)
        spot.run(scaler, HOUR)
        self.assertEqual((sure.working(), sure.jobs_killed, spot.size), (5, 0, 0))
        spot.sweeps.append(Sweep(5 * SLOTS))
        sure.end(spot.sweeps[0])
        spot.run(scaler, 600)
        self.assertEqual((sure.size, sure.rented, spot.working()), (0, 5, 5))

    def test_a_restart_at_any_moment_rents_nothing_twice_and_gives_nothing_up(self) -> None:
        for restart_s in range(0, 900, 45):
            spot, sure = with_fallback(Sweep(50 * SLOTS), stock=20)
            spot.run(spot.scaler(), restart_s)
            spot.run(spot.scaler(), HOUR)
            self.assertEqual((spot.rented, sure.rented, sure.working()), (20, 30, 30), restart_s)


class LimitsTest(QuietTest):
    def test_hours_and_cost_hold_for_all_groups_together(self) -> None:
        for hours, cost in ((40, math.inf), (math.inf, 100), (500, 700), (500, 2_000)):
            for rate in (math.inf, 2):
                spot, sure = with_fallback(Sweep(3_000_000), stock=100)
                spot.removals_per_s = sure.removals_per_s = rate
                spot.scaler(max_machines=500, budget=spot.budget(hours, cost=cost)).run()
                used = max((spot.hours + sure.hours) / hours, (spot.hours + 3 * sure.hours) / cost)
                self.assertTrue(0.7 < used <= 1 and sure.rented, (hours, cost, rate, used))
                self.assertEqual((spot.size, sure.size), (0, 0))

    def test_what_ran_on_while_it_was_stopped_counts_at_each_groups_price(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            file, (spot, _) = Path(folder, "hours"), with_fallback()
            budget = spot.budget(cost=100, file=file)
            budget.count("spot", 0, 4)
            budget.order("sure", 2)
            os.utime(file, (time.time() - HOUR,) * 2)
            # It is stopped again before it has asked the second cloud.
            spot.budget(cost=100, file=file).count("spot", 0, 4)
            restarted = spot.budget(cost=100, file=file)
            self.assertAlmostEqual(restarted.hours, 6, places=1)
            self.assertAlmostEqual(restarted.cost, 10, places=1)

    def test_the_count_is_found_again_when_groups_are_added_or_reordered(self) -> None:
        with (
            tempfile.TemporaryDirectory() as state,
            mock.patch.dict(os.environ, XDG_STATE_HOME=state),
        ):
            file = default_file(["spot"], "c1")
            file.write_text("7")
            self.assertEqual(default_file(["new", "spot", "sure"], "c1"), file)

    def test_no_two_autoscalers_share_a_count(self) -> None:
        with tempfile.TemporaryDirectory() as folder, sole_use(Path(folder, "hours")):
            second = sole_use(Path(folder, "hours"))
            self.assertRaisesRegex(ValueError, "another autoscaler", second.__enter__)


class DeadlineTest(QuietTest):
    def sweep(self, machines: int) -> Sweep:
        """So many machines would end it just in time."""
        return Sweep(3_000_000, deadline_s=8 * HOUR, work_s=machines * SLOTS * 8 * HOUR)

    def run_to_its_end(self, world: World, scaler: Scaler) -> None:
        while world.sweeps[0].work_s > 0:
            world.run(scaler, 60)
            self.assertLess(world.now_s, 8 * HOUR)

    def test_it_rents_what_ends_the_sweep_in_time_with_slack(self) -> None:
        spot, sure = with_fallback(self.sweep(200))
        self.run_to_its_end(spot, spot.scaler(to_deadline=True))
        self.assertTrue(220 < spot.rented < 240 and not sure.rented, spot.rented)

    def test_jobs_with_no_deadline_are_rented_for_at_once_beside_it(self) -> None:
        world = World(sweeps=[Sweep(30 * SLOTS, {"memoryMib": 100}), self.sweep(9)])
        world.run(world.scaler(to_deadline=True), HOUR)
        self.assertEqual(world.sweeps[0].jobs, 0)
        self.assertLessEqual(world.rented, 30 + 11)

    def test_after_a_squeeze_the_fallback_rents_only_what_the_deadline_needs(self) -> None:
        spot, sure = with_fallback(self.sweep(200))
        scaler = spot.scaler(to_deadline=True)
        spot.run(scaler, 8 * HOUR / 3)
        spot.stock = spot.size // 2
        spot.reclaim(spot.size - spot.size // 2)
        self.run_to_its_end(spot, scaler)
        self.assertLess(sure.rented, 1.2 * spot.stock)

    def test_a_cloud_that_is_slow_but_fast_enough_needs_no_fallback(self) -> None:
        spot, sure = with_fallback(self.sweep(400), stock=0)
        scaler = spot.scaler(to_deadline=True)
        while spot.now_s < 2 * HOUR:
            restock(spot, spot.stock + 7)
            spot.run(scaler, 60)
        self.run_to_its_end(spot, scaler)
        self.assertEqual(sure.rented, 0)


class PeersTest(QuietTest):
    def run_all(self, world: World, scalers: list[Scaler], seconds: float) -> None:
        until_s = world.now_s + seconds
        while world.now_s < until_s:
            for scaler in scalers:
                scaler.look()
            world.sleep(15)

    def test_a_later_autoscaler_rents_only_what_the_earlier_leaves_and_both_say_so(self) -> None:
        for most, rented in ((100, (50, 0)), (30, (30, 20))):
            one = World(sweeps=[Sweep(50 * SLOTS)])
            two = one.beside("two")
            first = one.scaler(max_machines=most, groups=[one])
            one.sleep(1)
            logging.disable(logging.NOTSET)
            with self.assertLogs() as log:
                self.run_all(one, [first, two.scaler(groups=[two])], HOUR)
            self.assertEqual((one.rented, two.rented), rented)
            self.assertEqual(sum("Another autoscaler rents" in it for it in log.output), 2)

    def test_it_takes_over_once_the_earlier_has_fallen_silent(self) -> None:
        one = World()
        two = one.beside("two")
        first = one.scaler(groups=[one])
        one.sleep(1)
        second = two.scaler(groups=[two])
        self.run_all(one, [first, second], 60)
        one.sweeps.append(Sweep(5 * SLOTS))
        self.run_all(one, [second], 300)
        self.assertEqual(two.working(), 5)

    def test_two_for_one_group_are_told_of_each_other_but_a_restart_is_not(self) -> None:
        for runs_on in (True, False):
            world = World(sweeps=[Sweep(5 * SLOTS)])
            first = world.scaler()
            first.look()
            logging.disable(logging.NOTSET)
            with self.assertLogs() as log:
                logging.info("Starting.")
                self.run_all(world, [world.scaler(), *[first] * runs_on], 600)
            self.assertEqual(any("also resizes spot" in it for it in log.output), runs_on)
            self.assertEqual(world.rented, 5)


class TroubledCloudsTest(QuietTest):
    @known_issue("takes jobs again")
    def test_a_fallback_that_was_given_back_takes_jobs_when_spot_goes_again(self) -> None:
        spot, sure = with_fallback(Sweep(2 * SLOTS, can_save=False), stock=0)
        sure.spec = replace(sure.spec, max_machines=2)
        scaler = spot.scaler()
        spot.run(scaler, 3 * BOOT_TIME)
        restock(spot)
        while not any(it.is_draining for it in sure.machines.values()):
            spot.run(scaler, 1)

        spot.stock = 0
        spot.reclaim(len(spot.machines))
        spot.sweeps.append(Sweep(100 * SLOTS))
        spot.run(scaler, 3 * BOOT_TIME)

        self.assertFalse(any(it.is_draining for it in sure.machines.values()), "takes jobs again")

    @known_issue("the fallback waits")
    def test_a_cloud_that_hangs_holds_up_no_fallback(self) -> None:
        spot, sure = with_fallback(Sweep(2 * SLOTS))
        spot.slower_calls_s = dict.fromkeys(("list", "size", "grow"), math.inf)
        scaler = spot.scaler()
        while not sure.size:
            spot.run(scaler, 1)
        self.assertLessEqual(spot.now_s, 2 * BOOT_TIME, "the fallback waits")

    @known_issue("no fallback")
    def test_a_fallback_is_rented_if_spot_machines_never_last(self) -> None:
        spot, sure = with_fallback(Sweep(2 * SLOTS, progress=BEGAN, can_save=False))
        scaler = spot.scaler()
        while spot.now_s < HOUR:
            spot.run(scaler, 2 * spot.boot_s)
            spot.reclaim(len(spot.machines))
            restock(spot)
        self.assertGreater(sure.rented, 0, "no fallback")

    @known_issue("replaced without end")
    def test_a_group_of_a_slow_type_is_not_replaced_without_end(self) -> None:
        world = World(sweeps=[Sweep(SLOTS)])
        scaler = world.scaler(max_machines=1)
        while world.now_s < 2 * HOUR:
            world.run(scaler, 1)
            for machine in world.machines.values():
                machine.is_slow = True
        self.assertLessEqual(world.rented, 8, "replaced without end")
