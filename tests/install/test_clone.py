"""From a git URL to a running cluster. It builds the last commit, not the working tree."""

import pytest
from guest import Guest
from localcluster import ROOT, run_checked


@pytest.mark.skipif(not (ROOT / ".git").exists(), reason="this is not a git checkout")
def test_make_install_from_a_clone_runs_the_imaging_job(tmp_path):
    run_checked(["git", "clone", "--quiet", "--bare", ROOT, tmp_path / "keyspan.git"])
    run_checked(["tar", "-cf", "repository.tar", "keyspan.git"], cwd=tmp_path)
    with Guest() as guest:
        guest.write("/srv/repository.tar", (tmp_path / "repository.tar").read_bytes())
        guest.sh("""
            cd /srv; tar -xf repository.tar; git clone file:///srv/keyspan.git clone
            make -C clone install JOBS=4 CMAKE_OPTIONS=-DCMAKE_BUILD_TYPE=None >&2
            echo '# mine' >>/etc/keyspan/keyspan.toml
            make -C clone install >&2
            grep '# mine' /etc/keyspan/keyspan.toml
            rm -r clone""", timeout=3000)
        guest.start_cluster()
        guest.check_imaging("/usr/local")
