# A removed id came straight back after a restore

A model tester found this in 0.6.0. A send to a stale id in `default` succeeded.

- **Cause:** Every cluster begins that space's ids alike, and a snapshot holds only the living ones.
- **Fix:** A restore of `default` moves each young series to a random place in its second quarter. A restored id also moves its series about 1,000 beyond itself. The format is unchanged, so this serves older snapshots too.
- **Test:** `test_a_new_cluster_keeps_the_saved_keys_and_avoids_the_old_pids_and_ids`.

That is exact if the saved cluster had made under 15,000 objects of a kind on a shard, and was not itself restored. Otherwise a new id equals a given stale one about once in 15,000 times at worst. Saving the series would be exact, but needs a new format.
