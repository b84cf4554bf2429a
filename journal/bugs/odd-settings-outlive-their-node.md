# One machine's wrong setting kept every node out, even after it was corrected

**Found by** the model tester `t4-ops`. One listed machine missed a change of a shared setting, and led at the start. It alone was admitted. After its file was corrected and it was restarted, all nodes were refused for ever.

**Cause.** A new cluster takes its first leader's settings, and the other listed machines vote whatever theirs are. So they kept the council alive, with a map that no running node agreed with.

**Fix.** A leader whose settings differ from the map's starts the cluster anew if nothing can be left of it: it has no member, or no shard was ever placed and every member is expelled.
It then steps down, so that nothing it knew of the old map is used for the new one.

**Test.** `Council.OddSettingsEndWithTheNodesThatHadThem`, in which one or two odd machines return corrected, or one stays off.

**Cost.** None otherwise.

**Set aside.** While the odd machine runs, it is still the others that are refused, with the name of the setting. Letting the majority choose would make the leader run a map from other nodes' applications.
