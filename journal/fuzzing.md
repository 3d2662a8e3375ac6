# Fuzzing

**In force.**

**Problem.** A panic ends a server, and a request that is logged and then panics whoever applies it
ends every replica, again at each restart. So the decoders are the lesser half: postcard is safe Rust,
and random bytes seldom get past it to the code that trusts a length or an offset.

**Decision.** `Inventor` is a serde deserializer that reads bytes as choices. It makes a value of any
message type, leaning to small numbers and to the edges of ranges, and can be shown values that it
could not guess, such as capabilities. Deriving `Arbitrary` would have put an attribute on every type
in the protocol, and missed each new one.

One run under libFuzzer, with overflow checks on, on a busy machine:

| target | what it is fed to | seconds | inputs | edges | crashes |
|---|---|---|---|---|---|
| `decoders` | 19 types that are sent or stored, and the configuration | 246 | 910,710 | 8,510 | 0 |
| `shards` | two shards: requests, failovers, evictions, time | 489 | 233,186 | 7,078 | 0 |
| `port` | a listener and a relay, before and after the handshake | 261 | 149,715 | 3,884 | 0 |
| `fragments` | checksums and the erasure code | 258 | 296,796 | 783 | 0 |
| `object_disk` | an object server that starts on a segment of anything | 257 | 266,294 | 2,717 | 0 |

`make test` runs a seeded slice of each, and sends a real manager and a real object server up to 30,000
made-up requests each.

**A false alarm.** `shards` at first gave its session a capability for every inode, and soon overflowed
a subtraction in the check of an append. Shards issue capabilities only for regular files; with only
those, the overflow has not come back.

**Not covered.**
- `object_disk` never forges a label's checksum, so it tests only the search for labels. The types
  behind checksums are in `decoders`, as far as they are public.
- The formats of RocksDB and raft-engine are theirs.
- Messages between servers are decoded, and routed by a relay, but not acted on by Raft or a shard. A
  server that lies is outside the threat model.
