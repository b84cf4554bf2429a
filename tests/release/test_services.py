"""The RPM and the tarball under systemd, from installation to removal. tests/install does this for the .deb."""

import pytest
from guest import Guest
from localcluster import eventually

UNPACK = "cd /home/geo; (umask 077; setpriv --reuid=geo tar -xzf /srv/package)"


@pytest.mark.parametrize("kind, install, remove", [
    ("RPM", "rpm --upgrade --replacepkgs --nodeps /srv/package", "rpm --erase keyspan"),
    ("TGZ", f"{UNPACK}; keyspan-*/install", "/home/geo/keyspan-*/install --remove"),
], ids=["rpm", "tarball"])
def test_installing_upgrading_and_removing(packages, kind, install, remove):
    with Guest() as guest:
        guest.write("/srv/package", packages[kind].read_bytes())
        guest.sh("ssh-keygen -A; systemctl start ssh")
        guest.sh(install)
        sshd_maps = "cat /proc/$(systemctl show --value -p MainPID ssh)/maps"
        assert "libkeyspan-sshd.so" in guest.sh(sshd_maps).stdout
        unusual = guest.sh("find /usr/lib/keyspan -perm /6022 -o ! -user root -o ! -perm -004").stdout
        assert unusual == "/usr/lib/keyspan/bin/keyspan-enter\n"
        guest.start_cluster()
        guest.check_imaging("/usr")

        settings = guest.sh("cat /etc/keyspan/*").stdout
        refused = guest.sh(install, check=False)
        assert refused.returncode != 0 and "keyspan drain" in refused.stderr
        guest.sh("keyspan drain")
        eventually(lambda: guest.sh("systemctl is-active keyspan", check=False).stdout == "inactive\n")
        guest.sh(f"{install}; test -e /etc/ssh/sshrc; systemctl is-enabled keyspan; systemctl start keyspan")
        assert guest.sh("cat /etc/keyspan/*").stdout == settings
        guest.await_rest()

        guest.sh(f"ln -s /usr/share/keyspan/sshd.conf /etc/ssh/sshd_config.d/keyspan.conf; {remove}")
        assert guest.sh("systemctl is-active keyspan", check=False).stdout == "inactive\n"
        assert "keyspan" not in guest.sh(sshd_maps).stdout
        left = guest.sh("find /etc/ssh /etc/systemd /usr/bin /usr/sbin /usr/lib /usr/share -maxdepth 4 -name '*keyspan*' -o -name sshrc")
        assert left.stdout == ""
        guest.sh("test -s /etc/keyspan/cluster.key -a -s /var/lib/keyspan/council.log")
