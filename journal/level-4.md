# Level 4: optional fields, and one place that knows level 3

**In force in part.** Optional fields stand. The code for peers at level 3 went with [level 6](level-6.md).

## The problem

Postcard does not describe itself, so no struct could gain a field, and a mount of the release before must decode all that it is sent. Release 0.3 therefore hid new messages in old ones: a census was a recall of the
root's inode in term 0, and a challenge had a term as its file's id. It also tested the level in 37 places. Birth times, pools, soft quotas and a commit's time all need new fields in structs that lie deep inside rows and replies.

## Optional fields

| option | why not |
|---|---|
| A new variant for each new form (`Commit2`, `Attr2`) | `Attr` is inside most answers and two kinds of row. Each would need a twin, for each new field. |
| A self-describing format, or a list of extensions in every struct | Every stored row would have to be converted, or decoded in two ways. Replicas of two builds would write different bytes, and their digests would differ. |
| Bytes after the end of the message, which `decode` ignores | That serves only the outermost struct. |
| Spare values of one of the struct's own fields | Each struct needs a suitable field and its own code. `SetAttr` has only options. |
| **A marker in front of the struct** | Chosen. |

Only the last was built. The marker is `0x80 0x00`, a zero with a needless second digit, which postcard never writes. A struct with no optional field set has the bytes that it always had, so nothing is converted, and a struct
can be made extensible on the day that it needs a field. A set field costs 2 bytes and its value, and the first costs 3 more. Fields carry their length, so a mount of release 0.4 skips those of later releases.

The price is that serde cannot look ahead. The decoder reads the leading number, and `optional/replay.rs` hands it back to the first field. A struct that begins with a `u8`, a signed number, a tuple or a map cannot take part.

## Peers at level 3

A shard does not know a client's release, but the client's relay does, from the handshake. So relays translate (`proto::level3`): they leave optional fields out of replies, and give recalls their old forms. They do the same
towards all servers until level 4 is active. Shards and clients see only the new variants. A mount of release 0.3 costs its relay one more decoding and encoding for each reply.

Two disguises are stored, and so stay: the reader `u64::MAX`, now private to `namespace`, and a shard's joining of the quotas, by which `apply` tells entries from before level 3.

## Serving from level 3

Raising the oldest level that a build reads would refuse an old disk in a cluster that has gone on, which must catch up. So a build reads disks from level 1, and serves clusters from level 3.
A server whose disk is marked below level 3 asks the managers before it opens anything, and stops with the command to run unless they say that the cluster has gone on. With the managers away it cannot tell, and stops too.

## An independent check

A mount of release 0.3 and two new ones ran on mixed servers at level 3, and then at level 4. Censuses, mappings, file locks and a split directory's set time worked in both directions, and all three mounts went on creating files through 16 s without managers, which takes challenges.
The servers of a real cluster of release 0.2 (ff69997) stopped with the command to run and left their disks untouched, whether all were replaced or one of each role. By way of release 0.3 it reached level 4 with all its 70 names unchanged, and `fsck` found nothing. Its first census then waited 42 s, as for any cluster that has just come to level 3.
