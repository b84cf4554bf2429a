import pytest
from test_listed_machines import agents  # noqa: F401 (a fixture)


@pytest.fixture
def folder(tmp_path_factory):
    """Short enough for the paths of sockets."""
    return tmp_path_factory.mktemp("site")
