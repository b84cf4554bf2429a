"""A process that gives up rights has lost them, whatever it tells the agent."""

import errno
from pathlib import Path

import pytest

WITHOUT_CAPABILITIES = "kernel('capset', struct.pack('Ii', 0x20080522, 0), bytes(24))"


def as_root(site, script):
    prelude = f"import sys\nsys.path.append('{Path(__file__).parent}')\nfrom rogue import *\n"
    return int(site.run(0, ["/usr/bin/python3", "-B", "-c", prelude + script]).stdout)


def test_a_process_that_hides_its_change_of_user_loses_its_rights(site):
    script = """hide_own_rights()
segment = c("shmget", 0, PAGE, 0o600)
os.setuid(61002)
print(c("shmctl", segment, IPC_RMID, 0))"""
    assert as_root(site, script) == -errno.EPERM


@pytest.mark.parametrize("drop", [WITHOUT_CAPABILITIES, "kernel('unshare', 0x10000000)"], ids=["capset", "user-namespace"])
def test_a_process_that_hides_the_loss_of_its_capabilities_loses_them(site, drop):
    queue = site.bystander("c('msgget', 0, 0o600)")
    script = f"""hide_own_rights(108, 115)  # and getegid and getgroups
send = lambda: c("msgsnd", {queue}, struct.pack("qi", 1, 77), 4, 0)
assert send() == {drop} == 0
print(send())"""
    assert as_root(site, script) == -errno.EACCES


@pytest.mark.parametrize("dropper, result", [("first", 1), ("second", -errno.EACCES)])
def test_shmat_goes_by_its_own_threads_capabilities(site, dropper, result):
    segment = site.bystander("c('shmget', 0, PAGE, 0o600)")
    script = f"""ready = threading.Event()
def attach():
    assert ready.wait() and ("{dropper}" != "second" or {WITHOUT_CAPABILITIES} == 0)
    print(min(c("shmat", {segment}, 0, 0), 1))
threading.Thread(target=attach).start()
assert "{dropper}" != "first" or {WITHOUT_CAPABILITIES} == 0
ready.set()"""
    assert as_root(site, script) == result


def test_the_call_that_meets_a_hidden_change_is_made_whole(site):
    queue = site.bystander("c('msgget', 0, 0o666)")
    script = f"""hide_own_rights()
for user in [61002, 0] * 20:
    os.seteuid(user)
    assert c("msgsnd", {queue}, struct.pack("qi", 1, user), 4, 0) == 0
    assert owner_of(c("shmget", 0, PAGE, 0o600)) == user
message = ctypes.create_string_buffer(12)
print(sum(c("msgrcv", {queue}, message, 4, 0, 0) and struct.unpack("qi", message)[1] for _ in range(40)))"""
    assert as_root(site, script) == 20 * 61002


@pytest.mark.parametrize(
    "connection, use, refusal",
    [
        ("connect('programs.sock')", "-hello(os.getpid(), made)", errno.EPERM),
        ("Pager(); made.token = Pager().enter().token", "made.ask(ATTACH, id=segment)[0]", errno.ESTALE),
    ],
    ids=["slot", "attachment"],
)
def test_a_connection_carries_no_rights_that_were_dropped_since(site, connection, use, refusal):
    script = f"""segment = c("shmget", 0, PAGE, 0o600)
made = {connection}
os.setuid(61002)
print({use})"""
    assert as_root(site, script) == -refusal


def test_attachments_go_on_while_another_thread_changes_the_user(site):
    script = """segment, addresses = c("shmget", 0, PAGE, 0o666), []
attacher = threading.Thread(target=lambda: addresses.extend(c("shmat", segment, 0, 0) for _ in range(200)))
attacher.start()
while attacher.is_alive():
    c("seteuid", 61002 - os.geteuid())
    time.sleep(0.001)
print(sum(address > 0 for address in addresses))"""
    assert as_root(site, script) == 200
