# `doctor` gave a user false remedies

**Found by** the model tester `t-ops`. Run without root, it reported a healthy machine's key and kernel features as problems.

**Cause.** Its checks do what the agent does, and each refusal was taken for a fault of the machine. The manual gives the command to root, but nothing enforced that.

**Fix.** It refuses any other user, with status 2.

**Test.** `test_a_user_other_than_root_gets_no_remedies` in `cli.doctor`. **Cost.** None.

The same tester found three slips in the manual, which now says that `doctor` needs a few seconds after a first start, that `make install` changes the
paths, and that a draining node runs no `dump`.
