# A fault test's heads moved only on a quick machine

**How it showed.** `test_patterns_in_bad_weather` waited 90 s in vain for a head to move, in two runs on crowded cores.

**Cause.** The test was wrong. A head moves to a node that makes about 20 calls on its shard in 400 ms, twice running, when the head's own node makes a few. One thread made them, and two of its five calls went to another shard. So no head moved once a call took over about 15 ms, which bad weather and busy cores bring about.
On eight cores beside compilers, moves that should come every 2 s took 3 to 16 s.

**Fix.** Four more threads of each caller read its counter during its turn, and check the value. The limit and the assertions are the same. Side by side on crowded cores, the old form saw no move in 50 s, and the new one saw eight, 1 to 2.2 s apart. So heads now also keep moving during the faults there.

The new form failed twice on overloaded machines, because a starved node lost its lease and was expelled. The second time, the load average was over 100, and every node's programs had been frozen five to ten times. The same build then passed on idle cores in 34 s.
