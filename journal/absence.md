# Working on while the managers are away

**In force.**

**The problem.** The managers are meant to be on the path of no file operation. Yet in one fault run,
with all three dead for 40 s, a dozen writes of objects stalled for up to 34 s. Just before they died,
an object server had been put back in service. The guess was that their last map had reached object
servers, which then refused puts under the old one, and not the relays, from which clients get theirs.

**Confirmed** in the simulator, by hiding the managers from the relays for a second and then killing
them. Asking what else a half-told map could do gave five more stories (`sim/src/absence.rs`). All six
stalled on the old code.

| story | cure |
|---|---|
| Only the object servers were told. | Servers pass maps on. |
| A reader's relay has never heard of the servers that a writer used. | The same. |
| A metadata server returns, and its groups have members that it has no address for. | The same. |
| One server was told, had the others bar old puts for its survey, and died. **Nobody** has the map that they ask for. | A survey waits until its witnesses have the map. That also removed their table of fences. |
| One server was told, and only clients can reach it. | A writer goes around a server whose map does not come. |
| The last map calls a server down. It returns, and another dies. | With too few servers, a writer tries those that are called down. |

## Who passes the map on

| option | verdict |
|---|---|
| Whoever refuses a put hands the map over. | The quickest, but it cures only the first story. It also makes the second likelier, as the writer then knows more than any relay. Not built. |
| Clients carry maps to servers. | Maps would have to be signed, under keys that rotate. Not built. |
| Servers gossip all the time. | Connections and packets in every checkpoint, for a case that is rare. Not built. |
| **A server whose heartbeat has failed asks eight others.** | Built (b130142). It costs nothing while the managers answer, and clients did not change. A write waits for about 2 s, the time that a heartbeat is tried. |

Orders to move replicas do not travel so. Maps can be compared by their epochs, and do no harm late;
an old order could move a group back.

## Measured

Single runs on a shared machine, at a load average of 30 to 40.

| | longest stall before | after |
|---|---|---|
| `shoal check managers-away`: 80 s, with servers dying and restarting meanwhile | **83.7 s**, and 11 calls over 60 s | 2.4 s |
| `shoal check faults --wide --preload LIB --count 80 --seed 5`, unchanged | 34.6 s | 13.5 s, on 8 cores |

**A first check that could not fail.** It restarted one object server, and the old code passed with a
stall of 55 s. One group in six lacked that server and so took old puts, and each retry tried another.
That also explains why the first stalls were few, and of all lengths. The check now restarts two.

**A mount** needs a session, and so the managers. `shoal local start` promises not to wait for them, and
returning with nothing mounted would let programs write to the bare directory. So with `bg` the mount is
made first, and calls wait in the kernel until there is a session.

**Left.** If every server that had the last map dies, after a client has written under it, other clients
may not find those objects until one of them or the managers return.
