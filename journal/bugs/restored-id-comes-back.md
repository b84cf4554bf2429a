# A removed id came straight back after a restore

A model tester found this in 0.6.0. A send to a stale id in `default` succeeded.

- **Cause:** Every cluster begins that space's ids alike, and a snapshot holds only the living ones.
- **Fix:** A restore of `default` moves each young series to a random place in its second quarter. A restored id also moves its series about 1,000 beyond itself. The format is unchanged, so this serves older snapshots too.
- **Test:** `test_a_new_cluster_keeps_the_saved_keys_and_avoids_the_old_pids_and_ids`.

## The second fix
That was exact only if the saved cluster had made under 15,000 objects of a kind on a shard, and was not itself restored. Named spaces relied on chance.

A snapshot now has the last id of each series, and the commit goes on behind it. A series that has ids of its own moves half way round at most, so that neither those nor the saved ones are next. The default space and the named ones move apart, since one space's restore could otherwise push another into its old ids. The random place remains for series that a snapshot does not name.

- **Tests:** `Slots.RemovedIdsStayAwayThroughRestoresOfTwoSpaces`, and `test_removed_ids_do_not_come_back_after_many_creations_or_a_second_restore`.
- **Cost:** Up to 3,072 small records for each space, which 0.6.0 cannot read. A series' rest is not saved, so across a restore an id can return after some 60,000 creations on its shard, in place of 2 million.
- **Rejected:** Adopting the saved state whole. New objects would then take the very ids that a later snapshot of another space needs.
