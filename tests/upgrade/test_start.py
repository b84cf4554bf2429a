"""A cluster starts from the council log and the key that an earlier release left."""

import shutil
import tarfile
from pathlib import Path

import pytest
from localcluster import LocalCluster

NODES = range(4)
VOTERS = range(3)


@pytest.mark.parametrize(
    "release, stored_map_version, pids",
    [
        ("0.1.0", 11, 4000),
        ("0.3.0", 8589934599, 4000),
        ("0.4.0", 14, 4000),
        ("0.5.0", 12, 4000),
        ("0.6.0", 4, 37000),
        ("format-2", 13, 37000),
    ],
)
def test_a_cluster_starts_from_the_files_of(tmp_path, release, stored_map_version, pids):
    with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as archive:
        for name in ("council.log", "cluster.key"):
            (tmp_path / name).write_bytes(archive.extractfile(name).read())
    if release == "format-2":
        with open(tmp_path / "council.log", "r+b") as log:
            log.readline()
            log.write(bytes(8))  # the birth time, which would show that this is a copy
    with LocalCluster(len(NODES)) as cluster:
        for node in NODES:
            cluster.drill("crash", node)
        # If the crashes were slow, the spare node took a voter's seat, and has a log of the wrong cluster.
        (cluster.directory / "node3/data/council.log").unlink(missing_ok=True)
        shutil.copyfile(tmp_path / "cluster.key", cluster.directory / "cluster.key")
        for node in VOTERS:
            shutil.copyfile(tmp_path / "council.log", cluster.directory / f"node{node}/data/council.log")
        for node in NODES:
            cluster.drill("restart", node)

        queue = cluster.run(0, ["ipcmk", "-Q"]).stdout.split()[-1]
        cluster.run(3, ["ipcrm", "-q", queue])
        # A log that counted as wiped, or was read only in part, would give a lower version.
        assert cluster.status()["map_version"] > stored_map_version
        assert {node["pid_count"] for node in cluster.status()["nodes"] if node["state"] == "up"} == {pids}
