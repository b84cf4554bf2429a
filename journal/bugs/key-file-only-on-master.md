# A key file that only the master's machine has splits a job

**Found by** a model tester.

**How it showed.** The master made its key file in `/tmp`. On other nodes `ftok` gave -1, and workers that did not check it shared a second segment under that key, with no message.

**Cause.** The file is not there, and Keyspan does not share local files.

**Fix.** Only a message, so this stays a known issue. The cluster remembers on which file system `ftok` last found each path, and a machine that lacks the file says so.

**Test.** Two in `clients.key_paths`. The one that wants the key itself is expected to fail.

**Cost.** One more call for a process's first `ftok` of a local path, and for each `ftok` of a missing file.

**Rejected.** Giving the recorded key. The master may have removed its file since, and programs take a failing `ftok` to mean that their server has gone.

**Verdict.** Not attempted. The master's node could be asked to `stat` the path with the caller's rights. That is right only while it is up, and for a file that one machine made.
If each machine has a copy and a program removes its own, Linux would give ENOENT, and the question would find another copy. Nothing tells that removal from a file that was never there.
