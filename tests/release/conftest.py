import pytest
from guest import make_package


@pytest.fixture(scope="session")
def packages(tmp_path_factory):
    """Each format's file."""
    return {kind: make_package(kind, tmp_path_factory.mktemp(kind)) for kind in ["DEB", "RPM", "TGZ"]}
