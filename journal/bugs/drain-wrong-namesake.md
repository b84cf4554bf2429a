# A drain stopped another machine of the same name

Found in 0.4.0 by the model tester `operator`. With two machines called `debian`, a plain `keyspan drain` on one drained the
other, and reported success.

**Cause.** As in [stop-after-new-address](stop-after-new-address.md), the node was looked up by name, and the first match was
taken.

**Fix.** A drain follows an id. A name that fits two living nodes is refused, and the address must be given. A roll call keeps
both namesakes' answers.

**Test.** `test_a_drain_knows_its_node_from_namesakes_living_and_dead` in tests/cli/test_leaving.py.

**Cost.** Nothing measurable.

**Set aside.** Refusing the second namesake at admission would stop clusters that work today.
