import tempfile

import pytest


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config):
    """Puts tmp_path in a folder that goes with the run. Pytest itself would keep those of its last three."""
    folder = tempfile.TemporaryDirectory(prefix="keyspan-test-")
    config.add_cleanup(folder.cleanup)
    config.option.basetemp = config.option.basetemp or folder.name
