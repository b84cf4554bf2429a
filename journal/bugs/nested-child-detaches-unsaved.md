# A child in its own pid namespace detached before its pages were saved

Known from reading, and shown by the model tester `pages`: `shm_nattch` fell, and a crash then lost all 3,840 pages.

**Cause.** Such a child is never identified, so its end was noticed only by its memory's, and that went straight to the detaches.

**Fix.** Memory that has gone with no word of its process's leaving is saved first, like any other. Its exit and its key space's recounts wait meanwhile.

**Test.** `test_a_detach_is_not_counted_before_its_save`.

**Cost.** One more save at such an end.
