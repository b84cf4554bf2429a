"""PostgreSQL keeps its buffers, locks and POSIX semaphores in a segment, and forks for every connection."""

import shutil
from pathlib import Path

from localcluster import eventually, run_checked

BIN = max(Path("/usr/lib/postgresql").glob("*/bin"))
AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
TOTALS = """select (select count(*) from pgbench_history), (select sum(delta) from pgbench_history),
  (select sum(abalance) from pgbench_accounts), (select sum(tbalance) from pgbench_tellers),
  (select sum(bbalance) from pgbench_branches)"""


def test_pgbench(cluster, monkeypatch):
    monkeypatch.setenv("PGDATABASE", "postgres")
    home = cluster.directory.parent / "postgres"
    home.mkdir()
    shutil.chown(home, "postgres")
    cluster.run(0, [*AS_POSTGRES, BIN / "initdb", "--no-sync", "-D", home / "data"], cwd=home)
    settings = ["shared_memory_type=sysv", "dynamic_shared_memory_type=sysv", "listen_addresses=", "fsync=off"]
    server = cluster.start(
        0, [*AS_POSTGRES, BIN / "postgres", "-D", home / "data", "-k", home, *(f"--{s}" for s in settings)], cwd=home
    )
    login = ["-h", home, "-U", "postgres"]
    eventually(lambda: run_checked([BIN / "pg_isready", *login], check=False).returncode == 0)

    run_checked([BIN / "pgbench", *login, "-i", "-s", 2])
    print(run_checked([BIN / "pgbench", *login, "-c", 8, "-t", 500]).stdout)
    print(run_checked([BIN / "pgbench", *login, "-c", 4, "-t", 25, "--connect", "--no-vacuum"]).stdout)
    count, *sums = run_checked([BIN / "psql", *login, "-At", "-c", TOTALS]).stdout.strip().split("|")
    assert int(count) == 8 * 500 + 4 * 25 and len(set(sums)) == 1

    def segments():
        return [line.split() for line in cluster.run(1, ["ipcs", "-m"]).stdout.splitlines() if "postgres" in line]

    assert max(int(fields[4]) for fields in segments()) > 100e6
    server.terminate()
    assert server.wait(60) == 0
    assert segments() == []
