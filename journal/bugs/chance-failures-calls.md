# Tests of calls that failed by chance before 0.8.0

CI failed `clients.overtaken_calls` once, and kept no output. A model then ran 26 suites of `tests/clients`, five to ten at a time on five cores.
A BPF program on a timer froze those cores at random, for 10% of the time in stalls of up to 80 ms, and later for 20% in stalls of up to 120 ms.

## `test_a_jump_of_the_clocks_gives_a_dead_sleeper_nothing`

**How it showed.** The observer was killed after a whole lease, in one of seven runs of `clients.overtaken_calls`. No other case of that suite failed.

**Cause.** The test was wrong. It wrote each agent's file for libfaketime in place, so the file was empty for a moment. The library calls `exit` if it reads an empty file, and the agent then hangs.
With that moment stretched to 50 ms, one run of four failed, and an agent's log had the library's complaint. The log of the chance failure was not kept.

**Fix.** `set_clock` renames a finished file into place. Every test that moves a clock uses it. The case then passed more than 25 runs, with no failure.

## `test_a_sleeper_that_is_killed_from_outside_keeps_what_it_was_served`

**How it showed.** Both cases failed in the first run.

**Cause.** The test was wrong. Its cut of 30 ms also lasts until `keyspan drill heal` has run. If the node is suspected by then, its sleeper is rightly passed over. Its three siblings already allowed for that.

**Fix.** It has `needs_a_brief_cut` too, and then passed five runs of five. Both cases fail if a waker does not wait for the look.

## An agent that waits for the kernel's tracepoints

`test_no_wait_times_out_on_a_lock_that_another_node_freed_in_time` lost a node in one of about eight runs. Three copies of its static case, side by side, each lost one within twelve rounds.
The agent's kernel stack showed its loop attaching or detaching the hooks of `SilenceWatch`, for up to 10 s. That was [the product's fault](hooks-stall-the-agent.md), and the test was not changed. With the fix, three copies passed 40 rounds each.

## Found by reading

None of these was seen to fail by itself.

| Test | It assumed | Now | It still fails if |
|---|---|---|---|
| the calls on their way, in `clients.ends` | that the test sees the call before a cut of 200 ms ends. A pause of 600 ms failed the three cases that were tried. | The cut's time starts once the call has been seen. They pass with that pause. | a killed or stopped thread is not held (12 cases, and 11 before), or an attach is confirmed at once |
| `test_an_exit_announces_no_unsaved_page` | that no page has been quiet for 80 ms, and so saved already | It writes all pages again, until no save came meanwhile. | an exit saves nothing |
| `test_a_call_that_has_taken_effect_returns_before_its_timer_fires` | that its idle thread has started before the alarm | It waits for that thread. | no timer is put off |
| `test_no_write_of_a_message_outlasts_its_nodes_expulsion` | that `ps` takes little of a paused node's lease | It reads the same files itself. | not tried |
| `test_a_timer_on_a_processor_clock_ends_no_sleep` | that 600 s is generous, though it took 145 s | That guard against a hang is 1,200 s. | not tried |
