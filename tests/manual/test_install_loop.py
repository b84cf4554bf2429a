"""The loop in docs/install.md reaches every machine. Its ssh is a shell function that edits a copy of the shipped settings."""

import re
import subprocess
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
PLAIN = "n1 rack1\nn2 rack1\nn3 rack2\n"
FORMS = {
    "plain": PLAIN,
    "no last line break": PLAIN.rstrip(),
    "Windows line ends": PLAIN.replace("\n", "\r\n"),
    "comments": "# the racks\n" + PLAIN.replace("n2 rack1", "n2 rack1 # spare"),
    "blank lines": PLAIN.replace("\n", "\n\n \t\n"),
    "tabs and spaces": " " + PLAIN.replace(" ", " \t ").replace("\n", " \n\t"),
}
SSH = """ssh() { mkdir "$1" && cp "$SHIPPED" "$1" && sh -c "$(grep domain <<<"$2" | sed "s|/etc/keyspan|$1|")"; }\n"""


@pytest.mark.parametrize("form", FORMS)
def test_each_machine_gets_its_rack(tmp_path, form):
    loop = re.search(r"^ +while .*?^ +done[^\n]*", (ROOT / "docs/install.md").read_text(), re.DOTALL | re.MULTILINE)[0]
    (tmp_path / "machines").write_bytes(FORMS[form].encode())
    (tmp_path / "keyspan.tar").touch()
    done = subprocess.run(["bash", "-c", SSH + loop], cwd=tmp_path, capture_output=True, timeout=60,
                          env={"PATH": "/usr/bin", "SHIPPED": ROOT / "packaging/keyspan.toml"})
    racks = {file.parent.name: tomllib.loads(file.read_text())["domain"] for file in tmp_path.glob("*/keyspan.toml")}
    assert (racks, done.stdout + done.stderr) == ({"n1": "rack1", "n2": "rack1", "n3": "rack2"}, b"")
