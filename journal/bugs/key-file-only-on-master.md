# A key file that only the master's machine has splits a job

**Found by** a model tester.

**How it showed.** The master made its key file in `/tmp`. On other nodes `ftok` gave -1, and workers that did not check it shared a second segment under that key, with no message.

**Cause.** The file is not there, and Keyspan does not share local files.

**Fix.** The cluster remembers on which node `ftok` last found each path. A machine that lacks the file asks that node whether it is still there, and then takes the path's key as if it had a copy.
That agent looks on another thread, follows no link, and checks the caller's right to each folder. The question waits while the node is silent. If the answer is no, `ftok` fails and says why.

If each machine has a copy and a program removes its own, Linux gives ENOENT. So a machine that has used a copy of its own asks no other.

**Tests.** Five in `clients.key_paths`, from `test_a_file_that_only_another_machine_has_gives_its_key_until_it_is_removed` on.

**Cost.** Two more calls for a process's first `ftok` of a local path, and one more expendable memo for each machine and path. Each `ftok` of such a missing file takes about seven round trips.

**What is left** is `key-file-only-on-master`.

| Case | Why |
|---|---|
| The master has not yet called `ftok`. | Every failing `ftok` would have to ask all nodes. It would also find copies that earlier jobs left behind, where a client that waits for its server's file must get ENOENT. |
| The worker's machine had a copy, as an earlier run's master. | Nothing tells when it removed that, so its removal cannot be ordered against the other file's making. |
| The master's node has left or rejoined, or the file is in a container. | Nobody can be asked, or the agent does not see the file. |

**Rejected.** Giving the recorded key without asking. The master may have removed its file since, and programs take a failing `ftok` to mean that their server has gone.
