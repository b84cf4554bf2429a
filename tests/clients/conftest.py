import random

import pytest
from localcluster import LocalCluster


class PatientCluster(LocalCluster):
    def run(self, node, program, timeout=600, **options):
        """The time-out only ends a hang. A traced program is 35 times slower when a host takes the cores away."""
        return super().run(node, program, timeout=timeout, **options)


@pytest.fixture(scope="module")
def cluster():
    with PatientCluster(nodes=3) as made:
        yield made


@pytest.fixture
def key():
    return random.randrange(1, 2**31)
