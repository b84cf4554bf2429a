# A saving shutdown succeeded after its holds had ended

A model tester found this in 0.6.0. Its agent stalled for 5 s, and later messages were lost.

- **Cause:** The expulsion ended the holds, and nothing checked them again.
- **Fix:** A saving shutdown checks its holds and its lease before it stops anything, and its lease again when all nodes have confirmed. The first version refused every shutdown, because it tested a null `shared_ptr` that had only a deleter.
- **Test:** `test_a_saving_shutdown_whose_holds_have_ended_stops_nothing` in `tests/clients/test_snapshot_faults.py`.
- **Cost:** A lease that lapses without an expulsion fails the command too.
