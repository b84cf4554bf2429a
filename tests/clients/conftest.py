import random
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))

from localcluster import LocalCluster  # noqa: E402


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(nodes=3) as made:
        yield made


@pytest.fixture
def key():
    return random.randrange(1, 2**31)
