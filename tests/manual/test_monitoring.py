"""The shipped alert rules and dashboard, as promtool reads them."""

import json
import re
from pathlib import Path

import pytest
from localcluster import ROOT, run_checked

ALERTS = ROOT / "packaging/prometheus/alerts.yml"
DASHBOARD = ROOT / "packaging/prometheus/dashboard.json"
QUERIES = [target["expr"] for panel in json.loads(DASHBOARD.read_text())["panels"] for target in panel["targets"]]

HEALTHY = {"up": "1x20", "keyspan_serving": "1x20", "keyspan_space_quota_bytes": "100x20"} | {
    "keyspan_" + name: "0x20"
    for name in ["shards_lost", "pages_lost", "lost_page_faults_total", "nodes_relieved", "memory_rationing",
                 "refused_page_faults_total", "memory_refused_copies", "space_quota_used_bytes"]
}
TROUBLES = [
    (None, {}),
    ("KeyspanAgentSilent", {"keyspan_serving": "1 stale"}),
    ("KeyspanNodeNotServing", {"keyspan_serving": "0x20"}),
    ("KeyspanShardsLost", {"keyspan_shards_lost": "3x20"}),
    ("KeyspanPagesLost", {"keyspan_pages_lost": "3x20"}),
    ("KeyspanLostPageKilledProgram", {"keyspan_lost_page_faults_total": "0x15 1x4"}),
    ("KeyspanSlowNode", {"keyspan_nodes_relieved": "1x20"}),
    ("KeyspanMemoryRationed", {"keyspan_memory_rationing": "1x20"}),
    ("KeyspanMemoryRationed", {"keyspan_refused_page_faults_total": "0x15 1x4"}),
    ("KeyspanRepairHasNoRoom", {"keyspan_memory_refused_copies": "2x20"}),
    ("KeyspanQuotaNearlyUsed", {"keyspan_space_quota_used_bytes": "95x20"}),
]


def promtool(verb: str, content: dict, folder: Path) -> None:
    (folder / "input.yml").write_text(json.dumps(content))
    done = run_checked(["promtool", verb, "rules", folder / "input.yml"], check=False)
    assert done.returncode == 0, done.stdout + done.stderr


def test_every_metric_that_they_use_is_in_the_manual():
    manual = (ROOT / "packaging/man/keyspand.8").read_text()
    used = re.findall(r"keyspan_(\w+?)(?:_bucket|_count|_sum)?\b", ALERTS.read_text() + " ".join(QUERIES))
    assert len(set(used)) > 15
    assert [name for name in used if not re.search(rf"\\fB{name}\b", manual)] == []


def test_the_dashboards_queries_parse(tmp_path):
    rules = [{"record": f"query{n}", "expr": query.replace("$__rate_interval", "1m")} for n, query in enumerate(QUERIES)]
    promtool("check", {"groups": [{"name": "dashboard", "rules": rules}]}, tmp_path)


def test_every_alert_is_tried():
    assert set(re.findall(r"alert: (\w+)", ALERTS.read_text())) == {alert for alert, _ in TROUBLES if alert}


@pytest.mark.parametrize("alert, changes", TROUBLES)
def test_a_trouble_fires_its_alert_and_no_other(tmp_path, alert, changes):
    series = [{"series": name + '{job="keyspan",instance="node0"}', "values": values} for name, values in (HEALTHY | changes).items()]
    firing = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
    query = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "20m", "exp_samples": firing}
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
    promtool("test", {"rule_files": [str(ALERTS)], "tests": [test]}, tmp_path)
