import pytest
from localcluster import LocalCluster


@pytest.fixture
def cluster():
    with LocalCluster(nodes=5) as made:
        yield made
