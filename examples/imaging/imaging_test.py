"""The job is only evidence about a cluster if its image is repeatable and depends on the shared model."""

import random
from dataclasses import replace

import pytest
from imaging_job import ImagingJob
from localcluster import BIN, BareKernel, CommandFailed

SMALL = ImagingJob(workers=3, model_mb=32, shots=8, receivers=4, passes=3)


def run(job, folder):
    with BareKernel(nodes=2) as kernel:
        result = job.run(kernel, folder)
        assert "0x494d47" not in kernel.run(0, ["ipcs"]).stdout
    return result


def test_image_is_the_same_for_any_workers(tmp_path):
    SMALL.write_model(tmp_path)
    jobs = [replace(SMALL, workers=1), SMALL, replace(SMALL, workers=21, fork=True)]
    assert len({run(job, tmp_path).image_sha256 for job in jobs}) == 1


def test_one_wrong_model_page_changes_the_image(tmp_path):
    model = SMALL.write_model(tmp_path)
    right = run(SMALL, tmp_path)
    cells = memoryview(bytearray(model.read_bytes())).cast("H")
    page = random.randrange(len(cells) // 2048)
    for i in range(page * 2048, (page + 1) * 2048):
        cells[i] -= 100  # Less than a missed update would leave.
    model.write_bytes(cells)
    wrong = run(SMALL, tmp_path)
    assert wrong.image_sha256 != right.image_sha256, f"page {page}"
    assert wrong.checksum != right.checksum


def test_model_of_another_size_is_refused(tmp_path):
    replace(SMALL, model_mb=4).write_model(tmp_path)
    with pytest.raises(CommandFailed, match="master"):
        run(SMALL, tmp_path)


def test_worker_with_other_sizes_is_refused(tmp_path):
    SMALL.write_model(tmp_path)
    with BareKernel() as kernel:
        kernel.start(0, [BIN / "imaging", "worker", *replace(SMALL, shots=9).sizes()])
        master = kernel.run(0, [BIN / "imaging", "master", *SMALL.sizes()], cwd=tmp_path, check=False)
    assert master.returncode == 1 and "other sizes" in master.stderr
