# Tests of spreading that failed by chance before 0.8.0

`spread.habits` failed once in CI, and its output was not kept. A model then ran every `spread` suite three times or more, up to seven at once on five cores. In most runs a BPF program on a timer froze those cores at random: 10% of the time for up to 80 ms, or 20% for up to 120 ms.

## The habit `proc_shows_a_workers_parent`

**How it showed.** It failed in 1 of 13 runs, with a difference in the middle of its output. No other habit failed. The 16 cases that race most, by signals, stops and ends, passed 576 more runs under the worse freezes.

**Cause.** The test was wrong. It had bash read all of `/proc/PID/status` by lines. bash seeks back after each line, and the kernel then writes the file anew. `SigQ` counts the queued signals of all the user's processes on the machine, so other tests change its width, and a later line is torn: `onvoluntary_ctxt_switches`. A spread worker's bash waits a round trip for each line that it prints, and so is exposed for longer.

That failure's difference was cut short in its log, so the cause comes from an experiment. Another process of the same user kept the count moving between 9 and 10:

| Runs of 10 that failed | Before | After |
|---|---|---|
| the bare kernel | 2 | 0 |
| Keyspan | 8 | 0 |

**Fix.** bash reads the first three lines, whose places are fixed. The shim changes only a read from the file's start, so a wrong length shows in the second line. With `show_parent` changed to let `status` grow, the test still fails.

## Expelled nodes in `spread.forks` and `spread.ordinary`

**How it showed.** `test_the_image_is_the_kernels` lost two workers, or hung. A long read into a segment was killed once. Each log that was kept has a node that was expelled with no fault.

**Cause.** The product was wrong. Samples of the agents' kernel stacks showed their loops waiting for up to 7 s, to attach or detach `SilenceWatch`'s hooks. Every agent that starts or ends on the machine takes the same lock.

**Fix.** [Other threads now make both changes](hooks-stall-the-agent.md). With both builds side by side under the worse freezes, that test failed 9 runs of 52 before, and 0 of 84 after.

## What is left

A worker that gets SIGSTOP from outside Keyspan, and SIGKILL from inside within about 0.1 s, can take 10 s to be reaped. That happened in 1 of 12 tries. Its status is right, and no test fails by it. From the code, the agent has not yet seen the stand-in's stop when the worker ends, so it sends no SIGCONT, and kills the stand-in only after `kLastWordsPatience`.
