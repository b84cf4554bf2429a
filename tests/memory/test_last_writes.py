"""Once a process is seen to have ended, a crash of its node loses nothing that it wrote."""

import select
import subprocess
import sys

import pytest
from localcluster import BIN, LocalCluster
from puppet import KEY, Puppet

NODE, PAGES = 2, 600
WRITER = f"{BIN}/memory_puppet {KEY} 0 ''"

# Each starts the writer. Its next line of output, or the end of that, is the news of the writer's end.
OBSERVERS = {
    "keyspan run": ["sh", "-c", f"exec {WRITER}"],
    "wait": ["sh", "-c", f"{WRITER}; echo ended; exec sleep 600"],
    "system": [sys.executable, "-uc", f"import os, time; os.system({WRITER!r}); print('ended'); time.sleep(600)"],
}


@pytest.fixture
def patient(tmp_path):
    """A cluster that does not expel a node for a short cut."""
    (tmp_path / "config.toml").write_text("lease_ms = 30000\n")
    with LocalCluster(3, ["--config", tmp_path / "config.toml"]) as cluster:
        yield cluster


@pytest.mark.parametrize("observer", OBSERVERS)
def test_news_of_an_end_waits_for_the_pages_and_bystanders_do_not(patient, observer):
    job = patient.start(NODE, OBSERVERS[observer], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    print("churn-run", 0, PAGES, file=job.stdin, flush=True)
    assert int(job.stdout.readline()) == PAGES

    patient.drill("cut", NODE)
    job.stdin.close()
    assert not select.select([job.stdout], [], [], 1)[0]
    patient.run(NODE, ["sh", "-c", "/bin/true; /bin/true"], timeout=20)
    patient.drill("heal")
    job.stdout.readline()

    patient.drill("crash", NODE)
    reader = Puppet(patient, 0)
    assert [reader.ask("load", page) for page in range(PAGES)] == list(range(PAGES))
