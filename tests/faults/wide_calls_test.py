"""Calls that are as wide as Linux allows stall no agent."""

WINDOWS = """use IPC::SysV 'SEM_UNDO'; ($workers, $width, $stride) = (300, 500, 100);
$set = semget(0, $workers * $stride + $width, 0600) // die;
for $worker (0 .. $workers - 1) {
  next if fork // die;
  @window = map $worker * $stride + $_, 1 .. $width - 1;
  semop $set, pack "s!*", 0, 1, 0, map +($_, 1, SEM_UNDO), @window or die;
  semop $set, pack "s!*", 0, -$workers, 0, 0, $workers, 0 or die;
  exit;
}
$? == 0 or die while wait > 0;
semctl $set, 0, 13, $values or die;  # GETALL
print unpack "%32S*", $values;"""


def test_a_crowd_holds_overlapping_windows_with_sem_undo(make_cluster):
    """Each worker waits at semaphore 0 until all have their windows, and then ends."""
    cluster = make_cluster(nodes=3)
    assert cluster.run(1, ["perl", "-e", WINDOWS]).stdout == "300"
    for node in range(3):
        assert "frozen" not in (cluster.directory / f"node{node}/log").read_text()
