import shutil

import pytest


@pytest.fixture(scope="session", autouse=True)
def _remove_temporary_folders(tmp_path_factory):
    """Pytest itself would keep those of its last three runs."""
    yield
    shutil.rmtree(tmp_path_factory.getbasetemp())
