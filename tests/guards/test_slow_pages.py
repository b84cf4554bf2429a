"""A page of one program has to come from a file server that has stalled. Only that program may wait."""

import subprocess
import time

import pytest
from localcluster import BIN, eventually
from support import program_of
from test_escapes import with_fuse

PAST_THE_LEASE = 4


@pytest.mark.parametrize("use", ["table", "secret"])
def test_the_agent_reads_no_page_of_a_program_on_its_loop(site, tmp_path, use):
    command = with_fuse("fuse", "/dev/zero", f"{BIN.parent}/tests/guards/slow_pages {use} fuse/file")
    job = site.start(0, command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert job.stdout.readline() == "ready\n"
    shell = program_of(job)
    open(f"/proc/{shell}/cwd/fuse/file").close()  # which empties the file's cache
    gate = tmp_path / "fuse.gate"
    gate.touch()
    try:
        print(file=job.stdin, flush=True)
        eventually((tmp_path / "fuse.waiting").exists)
        time.sleep(PAST_THE_LEASE)
    finally:
        gate.unlink()
    assert job.wait(60) == 0
    site.assert_unharmed()
