# A claimed message's answer was stuck behind a large one

A model tester found this in [the claims of messages](deaf-node-loses-messages.md). No release had it.

**How it showed.** A node's TCP was blocked, with 6,000 bytes on their way to it. It then claimed a small message of another queue. Its `msgrcv` never returned, and at its expulsion the message was gone.

**Cause.** The text came from the queue's tail, but the claim's answer only from its head, whose path was the stuck one.

**Fix.** The tail sends the answer too.

**Test.** `test_a_claimed_message_arrives_though_the_path_from_its_head_is_stuck` in tests/clients/test_stuck_offers.py.

**Cost, and what is left.** One more packet for each message. A path that breaks between the offer and the answer, and stays broken until the expulsion, still loses that message. The simulator excuses every loss after a claim, so it could not find this.
