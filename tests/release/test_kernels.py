"""Debian 12's two kernels, under emulation. What holds a call or an exit differs between kernels."""

import re

from emulator import Kernel

DEMO = "tools/demo --out /tmp/demo --nodes 3 --workers 3 --model-mb 16 --shots 12 --receivers 2"

# One of each kind, since emulation is ten or twenty times slower.
HOLDS = {
    "test_held_calls.py": [
        "a_call_is_one_step",
        "a_cancelled_call_has_had_no_effect",
        "a_kill_returns_only_once_its_targets_call_is_settled",
        "a_caller_ends_without_an_answer_when_its_agent_is_lost",
    ],
    "test_exits.py": [
        "no_route_shows_an_end_during_a_cut",
        "a_process_that_is_killed_while_it_dumps_core_is_not_seen_to_end_before_its_undo",
        "the_page_that_holds_exits_keeps_nobody_else_waiting",
        "an_exec_is_not_seen_before_its_detach",
        "a_stopped_agent_does_not_keep_a_killed_program_for_good",
    ],
}


def test_6_12_runs_the_imaging_job_and_holds_calls_and_exits(tmp_path):
    cases = " ".join(f"tests/clients/{file}::test_{name}" for file, names in HOLDS.items() for name in names)
    script = f"set -e; uname -r; keyspan doctor; {DEMO}; python3 -B -m pytest -v {cases}"
    status, output = Kernel("linux-image-6.12-amd64", tmp_path).run(script, timeout=1800)
    assert status == 0 and output.startswith("6.12.") and "The images are identical." in output
    assert re.search(r"= \d+ passed in ", output)


def test_6_1_is_refused_in_one_line(tmp_path):
    script = f'for command in "keyspan doctor" "{DEMO}"; do $command; echo $?; done'
    _, output = Kernel("linux-image-amd64", tmp_path).run(script, timeout=600)
    line = r"Linux 6\.1\.\S+ is too old .*; boot Linux 6\.8 or later.*linux-image-6\.12-amd64.*\n"
    assert re.fullmatch(f"problem +kernel: {line}1\nkeyspan: {line}1\n", output)
