"""The alert rules and the Grafana dashboard, held against what a real server reports."""

import json
import re
import shutil
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from ssl import create_default_context
from urllib.request import Request, urlopen

from driver.processes import PROJECT

from clusters import tls_server
from squall import JobSpec

MONITORING = PROJECT / "deploy" / "monitoring"
METRIC = re.compile(r"\b(?:squall|process|jvm)_[a-z_]+")
needs_promtool = unittest.skipUnless(shutil.which("promtool"), "needs promtool")


class MonitoringTest(unittest.TestCase):
    metrics: str

    @classmethod
    def setUpClass(cls) -> None:
        # With TLS, since only then is there a certificate to report on.
        with tls_server() as server, server.client() as client:
            client.submit(JobSpec(["true"]))
            client.set_team("fw", queue_prefix="fw-")
            token = {"Authorization": f"Bearer {server.token}"}
            trust = create_default_context(cafile=server.folder / "ca.pem")
            scrape = Request(f"{server.urls[0]}/metrics", headers=token)
            # A call is timed only once its reply has gone, so a scrape can overtake it.
            for _ in range(100):
                with urlopen(scrape, context=trust) as got:
                    cls.metrics = got.read().decode()
                if "squall_call_duration" in cls.metrics and "squall_team" in cls.metrics:
                    break
                time.sleep(0.1)

    def promtool(self, *arguments: str, given: str = "") -> None:
        done = subprocess.run(
            ["promtool", *arguments],
            cwd=MONITORING,
            input=given,
            capture_output=True,
            text=True,
            check=False,
        )
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def test_every_metric_that_is_named_exists(self) -> None:
        served = set(re.findall(r"^\w+", self.metrics, re.MULTILINE))
        manual = PROJECT / "docs" / "monitoring.md"
        for path in (MONITORING / "alerts.yml", MONITORING / "grafana.json", manual):
            with self.subTest(path.name):
                named = set(METRIC.findall(path.read_text()))
                self.assertTrue(named)
                self.assertEqual(named - served, set())

    def test_every_alert_is_seen_to_fire_in_a_test(self) -> None:
        alerts = re.findall(r"alert: (\w+)", (MONITORING / "alerts.yml").read_text())
        fired = re.findall(r'alertname="(\w+)"', (MONITORING / "alerts.test.yml").read_text())
        self.assertEqual(set(alerts), set(fired))

    def test_alerts_are_sent_on(self) -> None:
        self.assertIn("alertmanagers:", (MONITORING / "prometheus.yml").read_text())
        self.assertIn("webhook_configs:", (MONITORING / "alertmanager.yml").read_text())

    @needs_promtool
    def test_the_metrics_follow_the_conventions(self) -> None:
        self.promtool("check", "metrics", given=self.metrics)

    @needs_promtool
    def test_alerts_fire_when_they_should_and_not_before(self) -> None:
        self.promtool("check", "config", "--syntax-only", "prometheus.yml")
        self.promtool("test", "rules", "alerts.test.yml")

    @needs_promtool
    def test_the_queries_of_the_grafana_dashboard_parse(self) -> None:
        panels = json.loads((MONITORING / "grafana.json").read_bytes())["panels"]
        rules = [
            {"record": "panel", "expr": target["expr"].replace("$__rate_interval", "1m")}
            for panel in panels
            for target in panel["targets"]
        ]
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "rules.json")
            file.write_text(json.dumps({"groups": [{"name": "panels", "rules": rules}]}))
            self.promtool("check", "rules", "--lint=none", str(file))
