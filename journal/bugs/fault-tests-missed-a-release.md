# No fault test saw a release that did not wait

**Found by** the planted bug `no-save-before-release`, in [0.4.0's last check](../measurements/final-check.md).

**Cause.** With that bug a release still starts its saves, and a few pages arrive before a crash at a random moment.

**Fix.** `faults.a_crash_just_after_a_release_loses_nothing` leaves 3,500 pages for one release, and kills the agent as it returns. With the bug planted, all 3,500 are lost, after `msgsnd` and after `semop`.

Every fault test had also shortened `pages.lost_wait_ms`. This one and `faults.random_faults_with_every_setting_at_its_default` change no setting.

**What failed.** 16,384 pages took minutes: a sweep that long is saved behind the writer, so each pass waited for every page.
