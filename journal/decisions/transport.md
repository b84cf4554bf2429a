# TLS for streams, sealed datagrams for leases

## Problem
Peers must prove a shared key and encrypt. Lease renewals must not wait behind pages, or behind TCP's
back-off, which after a 30 s outage is about as long as the outage.

## Options
- **Certificates made from the cluster key.** More files and expiry dates, for no gain over TLS 1.3's
  pre-shared keys, which still do a fresh key exchange.
- **DTLS for leases.** OpenSSL 3.0 has only DTLS 1.2, and a handshake is state that can be lost exactly when
  the network is bad.
- **A TCP connection kept for leases, dialled again when it stalls.** A new leader would face 1,000
  handshakes while every lease runs down.
- **AES-GCM datagrams with no handshake.** Chosen. Random nonces under one key would reach GCM's limit of 2^32
  messages in five days at 10,000 a second, so each agent process draws a salt, derives its own key, and counts.

Datagrams have no forward secrecy. They carry leases, votes and pings, never a program's data. Calls later
moved to datagrams with keys of their own: see [parcels.md](parcels.md).

## Streams
Each lane (council, calls, pages, repair) is a connection, made on first use and used in both directions, so
that TCP's acknowledgements ride on data. OpenSSL reads and writes memory, not the socket: a turn of the loop
costs one `send` for each peer however many records it made, and an idle connection holds no buffer.

## What failed
With peer verification switched on for both roles, every handshake failed. The client needs it, so that a
server cannot offer a certificate in place of the key. A server has no certificate to fall back on, and
needs none of it.

## Serialization
Cereal's own archives resize a vector to whatever length the input claims. Two small archives replace them:
they check each length against the input that is left, and pass large fields as shared `absl::Cord` slices,
so that a page is not copied at each layer that wraps it.

## A storm of handshakes
With 400 real agents on one machine, a creation race never finished. One node was suspected once a second for four
minutes, its silences grew to 3 s, and it was expelled. The simulator had passed at 1,000, because it has no TLS.
A profile put 81% of that agent's time in libcrypto. A hot shard's home gets a connection from every node at once. It
did all the handshakes in one turn of its loop and answered no pings, so its peers took the path for broken and
dialled again.

- OpenSSL took its key exchange from the machine's settings, which preferred P-384: 5.2 ms a handshake for both
  ends. Keyspan now names X25519: 0.46 ms.
- That alone only moves the cliff, so handshakes wait in a line that gets 1 ms of each turn.

With both, the same race ends in 14 s, start-up included, and no node was suspected twice.
