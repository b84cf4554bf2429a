# A node that refuses new connections is expelled without hearing so

A model tester found this in 4008f3ef. It is open.

**How it shows.** A firewall drops only new connections to one node. It is expelled, and its programs stay frozen until the rule goes. If every node drops them, no expulsion commits, and two nodes freeze and thaw every 15 s.

**Cause, by reading.** A witness closes its working council connection in order to answer a knock on a new one.

**Why the change stays.** Without it a firewall gets a healthy node expelled, which is worse. The answer should take a second connection, and leave the first alone.
