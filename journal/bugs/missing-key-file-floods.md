# Polling for a key file flooded stderr

**Found by** a model tester, in [the warning about missing key files](key-file-only-on-master.md).

**How it showed.** 1,000 calls of `ftok` gave 1,000 lines, once another node had used the path.

**Cause.** `review_missing` warned at every call.

**Fix.** A process warns once, and then stops asking the cluster.

**Test.** `test_polling_for_a_missing_file_earns_one_message` in `clients.key_paths`.

**Cost.** A second missing file gets no line. Until there is a warning, each failing call still asks the cluster.
