# A key file that only the master's machine has splits a job

**Found by** a model tester.

**How it showed.** The master made its key file in `/tmp`. On other nodes `ftok` gave -1, and workers that did not check it shared a second segment under that key, with no message.

**Cause.** The file is not there, and Keyspan does not share local files.

**Fix.** The cluster remembers on which node `ftok` last found each path. A machine that lacks the file asks that node whether it is still there, and then takes the path's key as if it had a copy.
That agent looks on another thread, follows no link, and checks the caller's right to each folder. The question waits while the node is silent. If the answer is no, `ftok` fails and says why.

If each machine has a copy and a program removes its own, Linux gives ENOENT. So a machine that has used a copy of its own asks no other.

**Tests.** Five in `clients.key_paths`, from `test_a_file_that_only_another_machine_has_gives_its_key_until_it_is_removed` on.

**Cost.** Two more calls for a process's first `ftok` of a local path, and one more expendable memo for each machine and path. Each `ftok` of such a missing file takes about seven round trips.

## Where `ftok` still fails

| Case | Why |
|---|---|
| The master has not yet called `ftok`. | Every failing `ftok` would have to ask all nodes. It would also find copies that earlier jobs left behind, where a client that waits for its server's file must get ENOENT. |
| The worker's machine had a copy, as an earlier run's master. | Nothing tells when it removed that, so its removal cannot be ordered against the other file's making. |
| The master's node has left or rejoined, or the file is in a container. | Nobody can be asked, or the agent does not see the file. |

**Rejected.** Giving the recorded key without asking. The master may have removed its file since, and programs take a failing `ftok` to mean that their server has gone.

## The key -1 is refused

A failed `ftok` is loud only for a program that checks it. The others went on with -1, and the job split with no message.

**Fix.** A process remembers the last eight local paths that `ftok` missed. When a get with the key -1 may create an object, or has found one, it asks every other node once about each. If one has the file, the program ends with status 125.
So it does after an `ftok` that failed for a reason of Keyspan's own, such as ENOTUNIQ.

These go on, since they are right on Linux: a job whose file is on no machine or has been removed, whose processes all share -1; and a client whose get finds nothing, and that tries again.

| Rejected | Why |
|---|---|
| `ftok` itself asks all nodes | A program that takes its failure to mean "I am first" would find an earlier job's file on some other machine. Today it is right in a new key space. |
| The get uses the true key in place of -1 | A program with two failed keys has one -1 for both, and the tracer does not see a static program's project number. |
| Refuse -1 after every message of `ftok`'s | One of those also comes after the only file was removed, where Linux gives -1 too. |

**What is left.** A file that an earlier job left on another machine counts, as it would on one machine, so a job that shares -1 is refused until that file is removed. No agent sees a file inside a container. A process that is handed -1 by another is not checked.

**Tests.** Four in `clients.key_paths`, from `test_the_key_of_a_failed_ftok_is_refused_if_another_machine_has_the_file` on. **Cost.** One question to all nodes for each such process and path.
