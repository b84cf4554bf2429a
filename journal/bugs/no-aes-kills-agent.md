# Without AES-NI the agent died with no message

A model tester found this in 0.6.0.

**How it showed.** `keyspan doctor` found nothing wrong.

**Cause.** libipsec-mb then sets an error and no routines, and nobody looked.

**Fix.** The agent and the doctor both name what is missing.

**Test.** tests/cli/test_without_aes.py, which hides the feature from that library.

**Cost, and what is left.** Such a processor is still not served.
