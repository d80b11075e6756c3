"""The shell scripts in deploy/, with stand-ins for the programs that they call."""

import os
import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from driver.processes import PROJECT

DEPLOY = PROJECT / "deploy"
PROGRAMS = ("aws", "az", "gcloud", "systemctl", "journalctl", "useradd", "sleep", "nft", "chown")

# It records its call, and prints the file that is named as one of its arguments ends.
# The Nth call to stop machines fails if there is a refusal called N.
STAND_IN = """#!/usr/bin/env bash
mkdir -p "$WORK/calls" && echo "${0##*/} $*" >"$WORK/calls/$(date +%s%N)-$$"
for answer in "$WORK"/answers/*; do
  [[ "$* " != *"${answer##*/} "* ]] || cat "$answer"
done
refusal=$WORK/refusals/$(cat "$WORK"/calls/* | grep -c terminate-instances)
[[ $2 != terminate-instances || ! -e $refusal ]] || { cat "$refusal" >&2 && exit 254; }
"""


@unittest.skipUnless(sys.platform == "linux", "The scripts are for Linux.")
class DeployScriptsTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.work = Path(folder.name)
        for name in ("bin", "answers", "refusals"):
            (self.work / name).mkdir()
        for program in PROGRAMS:
            (self.work / "bin" / program).write_text(STAND_IN)
            (self.work / "bin" / program).chmod(0o755)
        self.variables = {
            "PATH": f"{self.work}/bin:{os.environ['PATH']}",
            "WORK": str(self.work),
            "DESTDIR": str(self.work),
            "SQUALL_SERVERS": "https://a:7400",
            "SQUALL_TOKEN": "token",
        } | dict.fromkeys(("REGION", "RESOURCE_GROUP", "SUBNET"), "x")

    def answer(self, argument_end: str, text: str) -> None:
        (self.work / "answers" / argument_end).write_text(text + "\n")

    def script(self, path: str, *arguments: str) -> "subprocess.CompletedProcess[str]":
        command = [str(DEPLOY / path), *arguments]
        return subprocess.run(
            command, env=self.variables, cwd=self.work, capture_output=True, text=True, check=False
        )

    def calls(self, path: str, *arguments: str, exit_code: int = 0) -> list[str]:
        done = self.script(path, *arguments)
        self.assertEqual(done.returncode, exit_code, done.stderr)
        calls = []
        for file in sorted((self.work / "calls").iterdir()):
            calls.append(file.read_text().strip())
            file.unlink()
        return calls

    def test_a_blank_machine_joins_with_a_token_that_only_its_server_can_read(self) -> None:
        self.variables |= {"SQUALL_SERVER_LOG_FORMAT": "json", "AWS_REGION": "north"}
        calls = self.calls("boot-server.sh", "--zone", "zone-a")
        self.assertIn("systemctl enable squall-server", calls)
        token, settings = (self.work / "etc/squall" / it for it in ("join.token", "server.env"))
        self.assertEqual(token.read_text(), "token\n")
        self.assertEqual({it.stat().st_mode & 0o777 for it in (token, settings)}, {0o600})
        self.assertEqual(
            settings.read_text().replace('"', "").splitlines(),
            [
                "SQUALL_SERVERS=https://a:7400",
                "SQUALL_SERVER_LOG_FORMAT=json",
                "AWS_REGION=north",
                "SERVER_OPTIONS='--join https://a:7400 --token-file /etc/squall/join.token"
                " --zone zone-a '",
            ],
        )

    def test_a_server_whose_token_is_refused_fails_its_boot_script(self) -> None:
        self.answer("squall-server", "3")
        done = self.script("boot-server.sh")
        self.assertEqual(done.returncode, 2)
        self.assertIn("the server did not start", done.stderr)

    def test_aws_has_no_maximum_of_its_own(self) -> None:
        call = self.calls("aws/group.sh", "spot", "grow", "40000")[-1]
        self.assertIn("--max-size 40000 --desired-capacity 40000", call)

    def test_no_cloud_gets_to_choose_which_machines_a_lower_size_stops(self) -> None:
        for field in ("DesiredCapacity", "value(targetSize)", "sku.capacity"):
            self.answer(field, "10")
        self.answer("NewInstancesProtectedFromScaleIn", "False")
        self.answer("NOT instanceStatus:*", "late-1\nlate-2\nlate-3")
        self.answer("computerName", "spot00000A")

        self.assertNotIn(
            "update-", "".join(self.calls("aws/group.sh", "spot", "grow", "8", exit_code=1))
        )
        self.assertNotIn("vmss scale", "".join(self.calls("azure/group.sh", "spot", "grow", "8")))
        google = self.calls("gcp/group.sh", "spot", "grow", "8")
        self.assertNotIn("resize", "".join(google))
        self.assertTrue(google[-1].endswith("--instances late-1,late-2"), google)
        for cloud, order in (("gcp", "--size 12"), ("azure", "--new-capacity 12")):
            self.assertIn(order, self.calls(f"{cloud}/group.sh", "spot", "grow", "12")[-1])

    def test_each_cloud_makes_a_group_that_is_not_spot(self) -> None:
        self.variables |= dict.fromkeys(("IMAGE", "SUBNETS", "SECURITY_GROUP"), "x") | {
            "SPOT": "no"
        }
        (self.work / "boot.sh").touch()
        for cloud, mark in (("aws", 'Capacity": 100'), ("gcp", "STANDARD"), ("azure", "Regular")):
            calls = "".join(self.calls(f"{cloud}/group.sh", "sure", "create", "boot.sh"))
            self.assertIn(mark, calls)
            self.assertNotRegex(calls, "SPOT|--priority Spot|preemption")

    def test_aws_names_an_unknown_group(self) -> None:
        self.answer("text", "None")
        for verb in (["size"], ["list"], ["remove", "i-1"]):
            done = self.script("aws/group.sh", "sopt", *verb)
            self.assertEqual((done.returncode, done.stdout), (2, ""))
            self.assertIn("no group named sopt", done.stderr)

    def removal_of_500(self, refusals: dict[int, str], exit_code: int) -> list[str]:
        """What a removal from an AWS group of 2,500 does, in short."""
        self.answer("NewInstancesProtectedFromScaleIn", "True")
        self.answer("DesiredCapacity", "2500")
        for number, error in refusals.items():
            (self.work / "refusals" / str(number)).write_text(error)
        names = [f"i-{number}" for number in range(500)]
        steps = []
        for call in self.calls("aws/group.sh", "spot", "remove", *names, exit_code=exit_code)[2:]:
            words = call.split()
            if "set-instance-protection" in words:
                continue
            stops = "terminate-instances" in words
            steps.append(f"{len(words) - 4} from {words[4]}" if stops else " ".join(words[-2:]))
        return [step.replace("--desired-capacity", "size") for step in steps]

    def test_aws_lowers_the_size_before_each_step_and_waits_out_the_rate_limit(self) -> None:
        self.assertEqual(
            "; ".join(self.removal_of_500({2: "(RequestLimitExceeded)"}, 0)),
            "size 2300; 200 from i-0; size 2100; 200 from i-200; sleep 10; 200 from i-200;"
            " size 2000; 100 from i-400",
        )

    def test_aws_may_stop_only_the_named_machines_when_the_size_falls(self) -> None:
        self.answer("NewInstancesProtectedFromScaleIn", "True")
        self.answer("DesiredCapacity", "5")
        unprotect, resize, _ = self.calls("aws/group.sh", "spot", "remove", "i-1", "i-2")[2:]
        self.assertIn("--no-protected-from-scale-in --instance-ids i-1 i-2", unprotect)
        self.assertIn("--desired-capacity 3", resize)

    def test_aws_takes_a_rate_that_is_not_whole_and_refuses_one_that_is_no_number(self) -> None:
        self.variables["REMOVALS_PER_S"] = "6.6"
        self.assertEqual(self.removal_of_500({}, 0)[:2], ["size 2434", "66 from i-0"])
        for rate in ("6,6", "0"):
            self.variables["REMOVALS_PER_S"] = rate
            done = self.script("aws/group.sh", "spot", "size")
            self.assertEqual(done.returncode, 2)
            self.assertIn("REMOVALS_PER_S", done.stderr)

    def test_aws_keeps_the_size_for_machines_that_it_could_not_stop(self) -> None:
        self.assertEqual(
            "; ".join(self.removal_of_500({2: "(Unavailable)"}, 1)),
            "size 2300; 200 from i-0; size 2100; 200 from i-200; size 2300",
        )

    def test_aws_never_lowers_the_size_of_a_group_whose_machines_are_unprotected(self) -> None:
        self.answer("NewInstancesProtectedFromScaleIn", "False")
        calls = self.calls("aws/group.sh", "spot", "remove", "i-1", "i-2")
        self.assertCountEqual([call.split()[-1] for call in calls[1:]], ["i-1", "i-2"])

    def test_google_cloud_gets_at_most_1000_names_in_a_call(self) -> None:
        names = [f"spot-{number}" for number in range(2_001)]
        batches = [
            c.split()[-1].split(",") for c in self.calls("gcp/group.sh", "spot", "remove", *names)
        ]
        self.assertCountEqual(map(len, batches), [1_000, 1_000, 1])
        self.assertCountEqual([name for batch in batches for name in batch], names)

    def test_google_cloud_asks_for_the_notice_that_it_tells_its_workers_of(self) -> None:
        template, _ = self.calls("gcp/group.sh", "spot", "create", "boot.sh")
        self.assertIn("--preemption-notice-duration 120s", template)
        self.assertIn("--metadata squall-preemption-notice=120s", template)

    def test_each_cloud_gives_its_groups_id(self) -> None:
        for cloud, field in (("aws", "ARN"), ("gcp", "value(id)"), ("azure", "uniqueId")):
            self.answer(field, f"one-of-{cloud}")
            self.assertEqual(
                self.script(f"{cloud}/group.sh", "spot", "id").stdout, f"one-of-{cloud}\n"
            )

    def test_azure_removes_machines_by_their_host_names(self) -> None:
        self.answer("list-instances", "spot00000A\t10\nspot00000B\t11")
        calls = self.calls("azure/group.sh", "spot", "remove", "spot00000b", "gone")
        self.assertTrue(calls[-1].endswith("--instance-ids 11"), calls)

    def test_azure_gives_only_a_private_subnet_a_way_out(self) -> None:
        def attaches_gateway() -> bool:
            calls = self.calls("azure/group.sh", "spot", "create", "boot.sh")
            return any("--nat-gateway" in call for call in calls)

        self.assertFalse(attaches_gateway())
        self.answer("defaultOutboundAccess", "false")
        self.assertTrue(attaches_gateway())
        self.answer("natGateway.id", "theirs")
        self.assertFalse(attaches_gateway())

    def test_boot_worker_keeps_the_variables_that_the_worker_needs(self) -> None:
        (self.work / "ca.pem").touch()
        awkward = 'two\nlines, "quoted", $HOME, `id`, & a \\\n'
        self.variables |= {"KEY": awkward, "PROXY": "p", "SQUALL_CA_FILE": "ca.pem", "OTHER": "o"}
        self.calls("boot-worker.sh", "--secret", "KEY", "--pass-env=PROXY", "--label", "a=OTHER")

        settings = self.work / "etc/squall/worker.env"
        # Within double quotes, systemd reads such a file as a shell does.
        show = (
            f'. {settings}; printf "%s|" "$KEY" "$PROXY" "$SQUALL_CA_FILE" "$SQUALL_TOKEN" "$OTHER"'
        )
        shown = subprocess.check_output(["/bin/sh", "-c", show], env={}, text=True)
        self.assertEqual(shown, f"{awkward}|p|{self.work.resolve()}/ca.pem|token||")
        self.assertEqual(settings.stat().st_mode & 0o777, 0o600)

    def test_boot_worker_gives_the_unit_one_work_folder(self) -> None:
        for options, folder in (((), "/var/lib/squall-worker"), (("--work-dir", "/ssd"), "/ssd")):
            self.calls("boot-worker.sh", *options)
            unit = (self.work / "etc/systemd/system/squall-worker.service").read_text()
            defaults = "".join(f"export {it};" for it in re.findall("(?m)^Environment=(.*)", unit))
            (arguments,) = re.findall("bin/squall worker (.*)", unit)
            show = f"{defaults} . {self.work}/etc/squall/worker.env; eval echo {arguments}"
            shown = subprocess.check_output(["/bin/sh", "-c", show], env={}, text=True)
            self.assertEqual(shown, f"--job-user squall-job --work-dir {folder}\n")

    def test_the_boot_scripts_refuse_the_options_that_their_units_fix(self) -> None:
        for script, option in (("boot-worker.sh", "--job-user"), ("boot-server.sh", "--data")):
            done = self.script(script, f"{option}=other")
            self.assertEqual(done.returncode, 2)
            self.assertIn(f"drop {option}", done.stderr)

    def test_boot_worker_hides_the_metadata_service_unless_told_not_to(self) -> None:
        rules = self.work / "etc/squall/jobs.nft"
        self.calls("boot-worker.sh")
        unit = (self.work / "etc/systemd/system/squall-worker.service").read_text()
        self.assertIn("ExecStartPre=nft -f /etc/squall/jobs.nft", unit)
        self.assertIn("ExecStart=/opt/squall-worker/deploy/hold-firewall.sh /etc/squall/jobs", unit)
        self.assertEqual(rules.read_text(), (DEPLOY / "hide-metadata.nft").read_text())

        self.variables["JOBS_SEE_METADATA"] = "yes"
        self.calls("boot-worker.sh")
        self.assertEqual(rules.read_text(), "")

    def test_boot_worker_fails_if_the_worker_would_or_does(self) -> None:
        done = self.script("boot-worker.sh", "--secret", "KEY")
        self.assertEqual(done.returncode, 2)
        self.assertIn("KEY is not set", done.stderr)
        self.assertFalse((self.work / "etc").exists())

        self.answer("show", "failed")
        self.assertEqual(self.script("boot-worker.sh", "--slost", "4").returncode, 2)
