"""The autoscaler's limits beside slow clouds, long saves and restarts, on simulated time."""

import itertools
import logging
import math
import tempfile
import time
import unittest
from pathlib import Path

from autoscaler.cloud import Cloud, CloudError
from autoscaler.settings import GroupSpec
from pretend_cloud import SLOTS, Sweep, World

HOUR = 3600


def busy_world(machines: int) -> World:
    world = World(sweeps=[Sweep(3_000_000)])
    world.add(machines)
    return world


class LimitsTest(unittest.TestCase):
    def setUp(self) -> None:
        logging.disable(logging.WARNING)
        self.addCleanup(logging.disable, logging.NOTSET)

    def test_one_call_that_hangs_does_not_pass_the_machine_hours(self) -> None:
        for verb, from_s in itertools.product(("list", "size", "grow"), range(0, 360, 5)):
            world = busy_world(10)
            world.hangs = (verb, from_s)
            world.scaler(max_hours=2, max_machines=20).run()
            self.assertEqual(world.size, 0)
            self.assertLessEqual(world.hours, 2, (verb, from_s))

    def test_nor_does_a_restart_while_the_cloud_does_not_answer(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "hours")
            world = busy_world(10)
            world.run(world.scaler(max_machines=10, budget=world.budget(5, file)), 60)
            scaler = world.scaler(budget=world.budget(5, file))
            world.slower_calls_s["list"] = math.inf
            world.run(scaler, 600)
            world.slower_calls_s.clear()
            scaler.run()
        self.assertTrue(4.8 < world.hours <= 5, world.hours)

    def test_nor_does_it_end_a_budget_that_has_room(self) -> None:
        world = busy_world(10)
        world.hangs = ("list", 60)
        world.scaler(max_hours=10, max_machines=10).run()
        self.assertTrue(9.8 < world.hours <= 10, world.hours)

    def test_slow_calls_do_not_pass_the_machine_hours(self) -> None:
        for limit_s in range(300, 500, 7):
            world = busy_world(10)
            world.call_s = 20
            world.scaler(max_hours=10 * limit_s / HOUR, max_machines=10).run()
            self.assertEqual(world.size, 0)
            self.assertLessEqual(world.hours, 10 * limit_s / HOUR, limit_s)

    def test_nor_does_one_kind_of_call_that_is_slow_or_never_answers(self) -> None:
        for verb, takes_s in (("size", 6), ("size", 20), ("list", 20), ("grow", math.inf)):
            for limit_s in range(300, 400, 7):
                world = busy_world(10)
                world.slower_calls_s[verb] = takes_s
                world.scaler(max_hours=10 * limit_s / HOUR, max_machines=11).run()
                self.assertEqual(world.size, 0)
                self.assertLessEqual(world.hours, 10 * limit_s / HOUR, (verb, limit_s))

    def test_machines_that_never_came_cost_nothing_while_the_cluster_is_down(self) -> None:
        world = busy_world(1)
        world.size, world.stock = 10, 1
        scaler = world.scaler(max_hours=1, max_machines=10)
        scaler.look()
        world.is_down = True
        scaler.run()
        self.assertTrue(0.95 < world.hours <= 1, world.hours)

    def test_a_call_that_is_given_up_orders_nothing_later(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            script, order = Path(folder, "group.sh"), Path(folder, "order")
            script.write_text(
                '#!/bin/sh\n(until [ -e "$1.go" ]; do sleep 0.1; done; : > "$1"); :\n'
            )
            script.chmod(0o755)
            with self.assertRaisesRegex(CloudError, "took more than"):
                Cloud(GroupSpec(str(order), str(script), 1, 1)).run("grow", limit_s=1)
            Path(folder, "order.go").touch()
            time.sleep(1)
            self.assertFalse(order.exists())

    def test_a_rate_of_removals_need_not_be_whole(self) -> None:
        world = World(sweeps=[Sweep(3_000_000)], removals_per_s=6.6)
        world.scaler(max_hours=1_000).run()
        self.assertTrue(500 < world.hours <= 1_000, world.hours)

    def test_emptying_waits_for_a_long_save_but_not_for_ever(self) -> None:
        for save_s, killed in ((600, 0), (math.inf, SLOTS)):
            world = busy_world(1)
            world.save_s = save_s
            world.scaler().empty()
            self.assertEqual((world.size, world.jobs_killed), (0, killed))
            self.assertLess(world.now_s, min(save_s, HOUR) + 150)

    def test_a_standby_waits_for_an_order_that_is_under_way(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            World().budget(1, Path(folder, "hours")).order("spot", 5)
            world = World(late_launch=(10, 5))
            world.scaler(max_machines=10, budget=world.budget(1, Path(folder, "hours"))).stand_in()
            world.sleep(HOUR)
            self.assertEqual((world.rented, world.machines), (5, {}))

    def test_busy_machines_over_a_lowered_limit_hand_their_jobs_back_and_go(self) -> None:
        world = busy_world(30)
        world.save_s = 50
        world.run(world.scaler(max_machines=10), 300)
        self.assertEqual((world.size, world.working(), world.rented), (10, 10, 30))
        self.assertEqual(world.jobs_killed, 0)
