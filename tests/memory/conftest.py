import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))

from localcluster import LocalCluster  # noqa: E402


@pytest.fixture
def cluster():
    with LocalCluster(nodes=5) as made:
        yield made
