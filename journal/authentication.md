# Keys, the handshake and TLS

**In force.**

**Problem.** A client's key must not pose as a server's, nor one session as another; 20,000 clients
connect at once; an administrator should not have to run a certificate authority.

## Decisions

**One secret, and everything derived from it.** The first sketch had a server key and a client key
that were rotated apart. Deriving the second from the first makes rotation one idea (a generation),
and one fingerprint names both.

**A signature only where a shared secret cannot do.** A keyed hash under the client key proves
nothing to a client, since every other client has that key: any of them could pose as a manager and
hand out a false map. So a manager signs (Ed25519), but only for the first connection. After that the
session has a secret of its own, and reconnecting after a failover costs a few BLAKE3 hashes.

**The server proves itself first.** A client with a wrong key or cluster is then told so in the first
round trip, and one with the right key sends its requests behind its proof without waiting.

**Rotation leaves the seal alone.** Deriving capabilities from the current generation would make every
open file on 20,000 nodes fail at a revocation. The price is in `docs/admin/security.md`.

**TLS without certificates.** Mutual TLS would be a second set of secrets, which expire, and sessions
would still need proofs of their own. Instead the server asks for an anonymous TLS session in
mid-handshake, and the proofs cover its exporter value. That also settles downgrades: a client that
was talked out of TLS computes another proof than the server does. So clients have no TLS setting to
get wrong, and it can be turned on one server at a time.

## What TLS costs

8 metadata and 6 object servers on tmpfs, on a shared 32-core machine at a load average of 46 to 59.
Runs alternated. Trust the CPU times, and not the wall times.

| | off | on | off | on |
|---|---|---|---|---|
| `bench bandwidth`, 8 × 256 MiB written and read: object servers' CPU, s | 7.7 | 9.9 | 6.6 | 9.0 |
| `bench checkpoint`, 2,000 clients, 42,000 files of 4 KiB: metadata servers' CPU for each rank in three rounds, µs | 335, 260, 322 | 221, 241, 328 | 211, 279, 303 | 320, 249, 319 |

Not measured: the clients' CPU, the memory of an encrypted connection, and TLS on separate machines.

## `cargo deny`

Licences, bans and sources pass. The advisory check passes too, but the only copy of the database at
hand was of February 2025, so it shows little; run it again. The one exception in `deny.toml` is from
the customer's notes, and is newer than that copy.
