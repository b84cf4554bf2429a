# A release went ahead unsaved while another process was slow to exit

**Found by** the model tester `pages`.

**How it showed.** A solver forked a `nice 19` helper that only exits, wrote 128 pages and announced them. `msgsnd` took 110 ms and succeeded, and a crash then lost up to 18 of the pages.

**Cause.** A process that is preempted while the kernel takes its mappings down still has references to their pages. The pager cannot save a page that has an unexplained reference, since NFS reads into pages that way.
After 100 ms it let the release go ahead, because a pipe's reference can last for ever.

**Fix.** A release waits for every plain reference, with no time limit, and the agent tells the segment's users after 2 s. [Pipes no longer hold segments' pages](release-beside-pipe.md).

**Test.** `test_a_release_outwaits_any_reference_to_a_written_page` in `tests/memory/test_releases.py`, which makes such a reference and decides when it ends.

**Cost.** A starved exit, or a direct transfer with an NFS server that is down, holds up every release on its node.

**Rejected.** Keeping the time-out except while a process exits or unmaps. A preempted `exec`, page fault or migration holds such references too, and the pager has forgotten a process by the time that its mappings go.
