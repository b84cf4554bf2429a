"""The report for separate machines, with a local cluster's nodes in their place. No time is asserted."""

import re
import subprocess

from imaging_job import ImagingJob
from localcluster import ROOT, BareKernel, LocalCluster, run_checked
from weather import inside

COMMAND = ROOT / "bench/breakdown-machines"


def test_joined_records_give_the_kernels_image_and_every_phase(tmp_path):
    job = ImagingJob(workers=6, model_mb=4, shots=12, receivers=8)
    job.write_model(tmp_path)
    with BareKernel() as kernel:
        image = job.run(kernel, tmp_path).image_sha256
    records = [tmp_path / f"record{node}" for node in range(3)]
    with LocalCluster(3) as cluster:
        common = ["--hosts=127.0.0.1,127.0.0.2,127.0.0.3", "--probe=0.02", f"--workers={job.workers}", *job.sizes()]
        commands = [
            inside(cluster, COMMAND, "record", path, "--index", node, "--run-dir", cluster.directory / f"node{node}/run", *common)
            for node, path in enumerate(records)
        ]
        recorders = [subprocess.Popen(["timeout", "400", *command]) for command in commands]
        assert [recorder.wait() for recorder in recorders] == [0, 0, 0]
    report = run_checked([COMMAND, "report", *reversed(records)]).stdout
    assert report.splitlines()[0].endswith(image)
    assert {"load", "clear1", "migrate1", "update2", "migrate2", "check2"} <= set(re.findall(r"^(\w+):", report, re.M))
    # The orders, the reports and the greetings, of all three nodes.
    assert re.search(rf"msgsnd [\d.]+/[\d.]+/{2 * (3 * job.shots + job.workers) + job.workers},", report), report
    assert "one record of each" in run_checked([COMMAND, "report", *records[1:]], check=False).stderr
