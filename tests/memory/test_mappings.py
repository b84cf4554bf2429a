"""The agent follows the mappings of a process whose threads change them, and fork, at the same time."""

import pytest
from localcluster import BIN, BareKernel, LocalCluster


@pytest.mark.parametrize("mode", ["moves", "forks-beside-changes", "fork-beside-exec"])
@pytest.mark.parametrize("machines", [BareKernel, LocalCluster])
def test_threads_change_mappings_at_once(machines, mode):
    with machines(3) as made:
        made.run(0, [BIN / "memory_mover", mode])
