import subprocess
import sys
from pathlib import Path

import pytest
from localcluster import LocalCluster


@pytest.fixture
def cluster():
    with LocalCluster(nodes=5) as made:
        yield made


@pytest.fixture
def waiting(tmp_path, request):
    """A cluster whose accesses wait for a lost page for as many milliseconds as the parameter says, or not at all."""
    (tmp_path / "config.toml").write_text(f"[pages]\nlost_wait_ms = {getattr(request, 'param', 0)}\n")
    with LocalCluster(5, ["--config", tmp_path / "config.toml"]) as made:
        yield made


@pytest.fixture
def folder(tmp_path):
    """Its files cannot be read while the file `gate` exists beside it."""
    mounted = tmp_path / "slow"
    mounted.mkdir()
    program = Path(__file__).resolve().parents[1] / "clients" / "fuse_file.py"
    with subprocess.Popen([sys.executable, program, mounted, __file__], stdout=subprocess.PIPE, text=True) as server:
        assert server.stdout.readline() == "mounted\n"
        yield mounted
        server.kill()
    subprocess.run(["umount", "--lazy", mounted], check=True)
