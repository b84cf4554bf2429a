"""Each archive holds a snapshot in one format, from `keyspan shutdown --save`. Never make them again."""

import json
import tarfile
from pathlib import Path

from localcluster import LocalCluster

# The first archive has every kind of record. These were read from its bytes by docs/snapshot-format.md.
ROWS = {
    "sem": "1 228786289 640 2 0 0 0 0 0 1799408975",
    "shm": "3 891256962 604 2097152 38000 38000 0 0 0 0 0 1799408975 1799408975 1799408975",
    "msg": "2 661291732 620 11 2 38000 0 0 0 0 0 1799408975 0 1799408975",
}


def test_format_1(tmp_path):
    with tarfile.open(Path(__file__).with_name("snapshot-1.tar.xz")) as archive:
        archive.extractall(tmp_path)
    show = """semctl(semget(1, 0, 0), 0, 13, $values); shmread(shmget(3, 0, 0), $model, 1_500_000, 5);
        push @messages, unpack('qa*', $got) while msgrcv(msgget(2, 0), $got, 9, 0, 04000);
        print join ' ', unpack('s*', $values), @messages, $model"""
    with LocalCluster(1) as cluster:
        cluster.keyspan("space", "restore", tmp_path)
        for kind, row in ROWS.items():
            listing = cluster.keyspan("run", "--node", 0, "--space", "stored", "--", "cat", f"/proc/sysvipc/{kind}").stdout
            assert " ".join(listing.splitlines()[1].split()[:14]) == row
        assert cluster.keyspan("run", "--node", 0, "--space", "stored", "--", "perl", "-e", show).stdout == "3 4 2 first 1 second model"
        space = json.loads(cluster.keyspan("space", "list", "--json").stdout)[1]
        expected = {"owner": 61001, "users": [61002], "groups": [61100], "quota_bytes": 3 << 20, "limits": {"msgmnb": 1 << 20}}
        assert {field: space[field] for field in expected} == expected
        assert cluster.keyspan("space", "defaults").stdout == "shmmni=9\n"
