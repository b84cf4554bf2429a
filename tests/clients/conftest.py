import random

import pytest
from localcluster import LocalCluster


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(nodes=3) as made:
        yield made


@pytest.fixture
def key():
    return random.randrange(1, 2**31)
