# Ending a nested run as it started killed earlier runs' programs

The model tester clients2 found it. Inside Keyspan, one `keyspan run` left a server in the background, and a later one got SIGTERM
in its first milliseconds. The server got SIGKILL 19 times in 812 runs, with no message.

The agent makes a run's lifeline when it lets the run in. A lifeline that closed without a farewell was taken for a killed tracer,
which means that a scheduler has ended the job. But a run that ends before it has started a tracer closes it in the same way.
Outside, another tracer's lifeline protects the other programs. A nested run's tracer leaves with its run, so there was none.

A tracer now writes one byte as it starts, and only a lifeline with that byte and no farewell counts as a loss. That also covers
a run that cannot fork, and one that is refused or gives up while the node is frozen. It costs one write a run.

We first thought of keeping a nested run's tracer until its cgroup is empty. Every later run in that shell would then have left
a process behind.

Test: `test_a_nested_run_that_ends_before_it_has_a_tracer_spares_earlier_runs_programs` in tests/cli/test_run.py.
