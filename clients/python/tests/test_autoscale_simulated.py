"""The autoscaler's decisions, on simulated time and with up to 40,000 machines."""

import itertools
import logging
import math
import os
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

from autoscaler.cluster import GIVE_UP_AFTER_S, BudgetedApi
from autoscaler.count_file import default_file
from pretend_cloud import SLOTS, Sweep, World
from squall import UnavailableError

HOUR = 3600


class SimulatedTest(unittest.TestCase):
    def setUp(self) -> None:
        logging.disable(logging.WARNING)
        self.addCleanup(logging.disable, logging.NOTSET)

    def busy_world(self, machines: int) -> World:
        world = World(sweeps=[Sweep(machines * SLOTS)])
        world.add(machines)
        return world

    def test_it_grows_to_40000_by_steps_and_gives_them_back_in_two_minutes(self) -> None:
        world = World(sweeps=[Sweep(3_000_000, setup_s=20)])
        scaler = world.scaler()
        while world.working() < 40_000 and world.now_s < 20 * 60:
            size = world.size
            world.run(scaler, 1)
            if world.size > size:
                connected = sum(machine.jobs > 0 for machine in world.machines.values())
                self.assertLessEqual(world.size, 4 * connected + 10)
        self.assertEqual((world.working(), world.rented), (40_000, 40_000))

        world.end(world.sweeps[0])
        world.run(scaler, 90)
        self.assertEqual((world.size, world.jobs_killed), (0, 0))

    def test_a_mistake_in_3_million_jobs_rents_next_to_nothing(self) -> None:
        mistakes = {
            "require": Sweep(3_000_000, {"require": {"os": "linx"}}),
            "memory": Sweep(3_000_000, {"memoryMib": 64_000}),
            "setup": Sweep(3_000_000, setup_s=0.1, setup_fails=True),
            "slow setup": Sweep(3_000_000, setup_s=400, setup_fails=True),
        }
        for name, sweep in mistakes.items():
            for busy, idle in ((0, 0), (0, 3), (200, 0)):
                with self.subTest(name, busy=busy, idle=idle):
                    world = self.busy_world(busy)
                    world.sweeps.append(sweep)
                    world.add(idle)
                    world.run(world.scaler(), 2 * HOUR)
                    self.assertLessEqual(world.peak, busy + 3)
                    self.assertLess(world.hours - 2 * busy, 3)

    def test_good_work_gets_its_machines_beside_a_mistake(self) -> None:
        world = World(sweeps=[Sweep(3_000_000, setup_s=1, setup_fails=True)])
        scaler = world.scaler()
        world.run(scaler, HOUR)
        world.sweeps.append(Sweep(500 * SLOTS))
        world.run(scaler, 15 * 60)
        self.assertEqual(world.working(), 500)
        self.assertLessEqual(world.peak, 502)

    def test_a_setup_that_is_mended_is_noticed(self) -> None:
        world = World(sweeps=[Sweep(100 * SLOTS, setup_s=1, setup_fails=True)])
        scaler = world.scaler()
        world.run(scaler, 5 * 60)
        world.sweeps[0].setup_fails = False
        world.run(scaler, 20 * 60)
        self.assertEqual(world.working(), 100)

    def test_it_grows_for_jobs_that_wait_for_memory(self) -> None:
        world = World(sweeps=[Sweep(200, {"memoryMib": 15_000})])
        world.run(world.scaler(), 10 * 60)
        self.assertEqual((world.sweeps[0].jobs, world.rented), (0, 100))

    def test_it_grows_by_the_resources_that_its_machines_have_and_for_no_others(self) -> None:
        sweeps = [Sweep(200, {"use": {"gpu": 1}}), Sweep(3_000_000, {"use": {"fpga": 1}})]
        world = World(sweeps=sweeps)
        world.run(world.scaler(), 10 * 60)
        self.assertEqual((world.sweeps[0].jobs, world.rented), (0, 100))

    def test_machines_that_come_for_nothing_stop_the_growth(self) -> None:
        for world in (
            World(sweeps=[Sweep(3_000_000)], broken_share=1),
            World(sweeps=[Sweep(3_000_000, stuck=True)]),
        ):
            world.run(world.scaler(), 4 * HOUR)
            self.assertEqual(world.peak, 10)
            self.assertLess(world.hours, 10)

    def test_an_image_that_breaks_under_a_large_fleet_costs_one_small_step(self) -> None:
        world = self.busy_world(1_000)
        world.broken_share = 1
        world.sweeps[0].jobs = 3_000_000
        world.run(world.scaler(), HOUR / 2)
        self.assertEqual(world.peak, 1_010)

    def test_machines_that_never_boot_are_replaced(self) -> None:
        world = World(sweeps=[Sweep(1_000 * SLOTS)], broken_share=0.1)
        world.run(world.scaler(), HOUR)
        self.assertEqual((world.working(), world.size), (1_000, 1_000))

    def test_a_machine_whose_worker_has_gone_is_removed_after_the_boot_time(self) -> None:
        world = self.busy_world(20)
        scaler = world.scaler(boot_time_s=200, max_machines=20)
        name, machine = next(iter(world.machines.items()))
        machine.let_go()
        machine.joins_s = math.inf
        world.run(scaler, 190)
        self.assertIn(name, world.machines)
        world.run(scaler, 200)
        self.assertNotIn(name, world.machines)
        self.assertEqual(world.working(), 20)

    def test_it_carries_on_with_a_server_dead(self) -> None:
        world = World(sweeps=[Sweep(100 * SLOTS)], extras={"unreachableServers": ["b"]})
        world.broken_share = 0.1
        scaler = world.scaler()
        world.run(scaler, HOUR / 2)
        self.assertEqual((world.working(), world.size), (100, 100))
        world.end(world.sweeps[0])
        world.run(scaler, 90)
        self.assertEqual(world.size, 0)

    def test_busy_machines_that_it_cannot_see_are_kept(self) -> None:
        for cause in ("slow server", "cut-off server", "outage", "wrong names"):
            with self.subTest(cause):
                world = self.busy_world(30)
                world.is_down = cause == "outage"
                world.name_prefix = "host-" if cause == "wrong names" else ""
                if cause.endswith("server"):
                    slow = cause == "slow server"
                    world.extras = {"incomplete": True} if slow else {"unreachableServers": ["b"]}
                    for machine in list(world.machines.values())[:10]:
                        machine.hidden = True
                world.run(world.scaler(), HOUR)
                self.assertEqual((world.size, world.jobs_killed), (30, 0))

    def test_one_busy_machine_of_many_behind_a_cut_off_server_is_kept(self) -> None:
        world = self.busy_world(100)
        world.extras = {"unreachableServers": ["b"]}
        next(iter(world.machines.values())).hidden = True
        world.run(world.scaler(), HOUR)
        self.assertEqual((world.size, world.jobs_killed), (100, 0))

    def test_it_is_kept_even_if_late_counts_of_other_workers_make_up_for_its_slots(self) -> None:
        world = self.busy_world(100)
        scaler = world.scaler()
        world.run(scaler, 60)
        world.extras = {"unreachableServers": ["b"], "runningSlots": str(99 * SLOTS)}
        next(iter(world.machines.values())).hidden = True
        world.run(scaler, HOUR)
        self.assertEqual((world.size, world.jobs_killed), (100, 0))

    def test_a_busy_machine_that_is_lost_with_a_server_goes_once_nothing_runs(self) -> None:
        world = self.busy_world(20)
        scaler = world.scaler(max_machines=20)
        world.run(scaler, 60)
        world.extras = {"unreachableServers": ["b"]}
        machine = next(iter(world.machines.values()))
        machine.let_go()
        machine.joins_s = math.inf
        world.end(world.sweeps[0])
        world.run(scaler, 400)
        self.assertEqual(world.size, 0)

    def test_machines_that_get_jobs_as_they_are_retired_are_kept(self) -> None:
        world = World(sudden=Sweep(40 * SLOTS))
        world.add(100)
        world.run(world.scaler(), 120)
        self.assertEqual((world.size, world.working(), world.jobs_killed), (40, 40, 0))

    def test_a_read_only_token_still_removes_idle_machines(self) -> None:
        world = self.busy_world(5)
        world.is_read_only = True
        world.add(50)
        world.run(world.scaler(), 120)
        self.assertEqual((world.size, world.jobs_killed), (5, 0))

    def test_it_fills_a_quota_and_withdraws_an_order_that_is_not_needed(self) -> None:
        world = World(sweeps=[Sweep(3_000_000)], quota=1_000)
        world.run(world.scaler(), HOUR / 2)
        self.assertEqual(world.working(), 1_000)

        world = World(sweeps=[Sweep(3_000_000)], stock=0)
        scaler = world.scaler()
        world.run(scaler, 600)
        self.assertEqual(world.size, 10)
        world.end(world.sweeps[0])
        world.run(scaler, 30)
        self.assertEqual(world.size, 0)

    def test_it_stops_short_of_its_machine_hours_and_jobs_are_handed_back(self) -> None:
        world = World(sweeps=[Sweep(3_000_000)])
        world.scaler(max_hours=3_000).run()
        self.assertEqual((world.peak, world.size, world.jobs_killed), (40_000, 0, 0))
        self.assertTrue(2_400 < world.hours <= 3_000, world.hours)

    def test_the_machine_hours_pay_for_a_slow_removal(self) -> None:
        for hours in (5, 100, 1_000):
            world = World(sweeps=[Sweep(3_000_000)], removals_per_s=20)
            world.scaler(max_hours=hours).run()
            self.assertEqual(world.size, 0)
            self.assertTrue(hours / 2 < world.hours <= hours, world.hours)

    def test_jobs_are_handed_back_during_a_slow_removal(self) -> None:
        world = self.busy_world(3_000)
        world.removals_per_s, world.save_s = 20, 10
        world.scaler(max_hours=300).run()
        self.assertEqual((world.size, world.jobs_killed), (0, 0))

    def test_idle_machines_go_as_fast_as_the_cloud_allows(self) -> None:
        world = World(removals_per_s=20)
        world.add(6_000)
        world.run(world.scaler(), 60 + 6_000 / 20)
        self.assertEqual(world.size, 0)

    def test_machines_that_wait_for_a_slow_removal_take_new_jobs(self) -> None:
        world = World(removals_per_s=20)
        world.add(6_000)
        world.run(world.scaler(), 90)
        world.sweeps.append(Sweep(3_000_000))
        world.sleep(1)
        self.assertTrue(3_000 < world.working() == world.size < 6_000, world.working())

    def test_the_machine_hours_hold_while_the_cluster_is_down(self) -> None:
        world = self.busy_world(100)
        world.is_down = True
        world.scaler(max_hours=50).run()
        self.assertEqual(world.size, 0)
        self.assertTrue(48 < world.hours <= 50, world.hours)

    def test_busy_machines_of_other_names_are_kept_though_one_name_matches(self) -> None:
        world = self.busy_world(30)
        world.name_prefix, world.well_named = "host-", {next(iter(world.machines))}
        world.run(world.scaler(), HOUR)
        self.assertEqual((world.size, world.jobs_killed), (30, 0))

    def test_emptying_waits_for_workers_that_it_cannot_see_at_first(self) -> None:
        for cause in ("slow server", "outage", "wrong names", "a worker on its way back"):
            with self.subTest(cause):
                world = self.busy_world(10)
                world.is_down = cause == "outage"
                world.name_prefix = "host-" if cause == "wrong names" else ""
                if cause == "slow server":
                    world.extras = {"incomplete": True}
                if cause in ("slow server", "a worker on its way back"):
                    next(iter(world.machines.values())).hidden = True
                world.heals_s = 30
                world.scaler().empty()
                self.assertEqual((world.size, world.jobs_killed), (0, 0))

    def test_emptying_ends_though_the_cluster_is_gone(self) -> None:
        world = self.busy_world(10)
        world.is_down = True
        world.scaler().empty()
        self.assertEqual(world.size, 0)
        self.assertLess(world.now_s, 150)

    def test_slow_hand_backs_do_not_pass_the_machine_hours(self) -> None:
        world = self.busy_world(100)
        world.save_s = 100
        world.scaler(max_hours=50).run()
        self.assertEqual(world.size, 0)
        self.assertLessEqual(world.hours, 50)

    def test_calls_to_a_dead_cluster_do_not_pass_the_machine_hours(self) -> None:
        def gives_up(world: World, after_s: float) -> mock.Mock:
            def call(*_: object) -> None:
                world.sleep(after_s)
                raise UnavailableError("The cluster did not answer.")

            return mock.Mock(call=call)

        for limit_s, every_s in itertools.product(range(20, 120), (0.2, 1, 5)):
            world = self.busy_world(10)
            world.call_s, world.hours = 0, 0
            budget = World().budget(10 * limit_s / HOUR)
            hasty = gives_up(world, max(every_s, 2))
            api = BudgetedApi(gives_up(world, GIVE_UP_AFTER_S), hasty, budget)
            world.scaler(max_machines=10, budget=budget, api=api, every_s=every_s).run()
            self.assertEqual(world.size, 0)
            self.assertLessEqual(world.hours, budget.limits.hours, (limit_s, every_s))

    def test_jobs_are_handed_back_though_the_machine_hours_are_already_spent(self) -> None:
        world = self.busy_world(10)
        budget = World().budget(1)
        budget.hours = 2
        world.scaler(max_machines=10, budget=budget).empty()
        self.assertEqual((world.size, world.jobs_killed), (0, 0))

    def test_no_step_of_growth_passes_the_machine_hours(self) -> None:
        for hours in range(1, 30):
            world = World(sweeps=[Sweep(3_000_000)], boot_s=5)
            world.scaler(max_hours=hours).run()
            self.assertLessEqual(world.hours, hours)

    def test_emptying_removes_machines_that_were_already_being_launched(self) -> None:
        world = World(size=5, late_launch=(60, 5))
        world.scaler().empty()
        world.sleep(600)
        self.assertEqual((world.rented, world.machines), (5, {}))

    def test_machines_that_were_ordered_just_before_a_stop_count(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "hours")
            world = World(sweeps=[Sweep(10 * SLOTS)])
            world.scaler(max_machines=10, budget=world.budget(100, file)).look()
            os.utime(file, (time.time() - 2 * HOUR,) * 2)
            restarted = World().budget(100, file)
            restarted.count("spot", 0, len(world.machines))
            self.assertAlmostEqual(restarted.hours, 20, places=1)

    def test_the_hours_file_outlasts_a_restart(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            budget = World().budget(10, Path(folder, "hours"))
            budget.count("spot", 0, 6)
            budget.count("spot", HOUR, None)
            self.assertEqual(World().budget(10, Path(folder, "hours")).hours, 6)

    def test_the_hours_file_outlasts_a_power_cut(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "hours")
            budget = World().budget(10, file)
            budget.count("spot", 0, 6)
            synced = []

            def sync(descriptor: int) -> None:
                is_folder = os.path.samestat(os.fstat(descriptor), os.stat(folder))
                what = "names" if is_folder else Path(folder, "hours.new").read_text()
                synced.append((what, file.read_text()))

            with mock.patch("os.fsync", sync):
                budget.count("spot", HOUR, 6)
            old, new = "0.000000 6\n", "6.000000 6\n"
            self.assertEqual(synced, [(new, old), ("names", new)])

    def test_machines_that_ran_on_while_the_autoscaler_was_stopped_count(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "hours")
            World().budget(100, file).count("spot", 0, 6)
            os.utime(file, (time.time() - 2 * HOUR,) * 2)
            restarted = World().budget(100, file)
            restarted.count("spot", 0, None)
            restarted.count("spot", 0, 5)
            self.assertAlmostEqual(restarted.hours, 10, places=1)

    def test_the_default_file_is_one_clusters_and_is_found_while_that_is_down(self) -> None:
        with (
            tempfile.TemporaryDirectory() as state,
            mock.patch.dict(os.environ, XDG_STATE_HOME=state),
        ):
            default_file(["spot"], None).write_text("7")
            self.assertEqual(World().budget(10, default_file(["spot"], "c1")).hours, 7)
            self.assertEqual(World().budget(10, default_file(["spot"], None)).hours, 7)
            self.assertEqual(World().budget(10, default_file(["spot"], "c2")).hours, 0)
            self.assertEqual(World().budget(10, default_file(["other"], "c1")).hours, 0)
