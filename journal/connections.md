# Connections: noticing the dead, and not the slow

**In force.**

**Problem.** A server that loses power sends no reset, and must be given up in under 2 s. A server
under a checkpoint may take several seconds to answer, and giving *it* up makes things worse. And
packets are what a server runs out of, so 20,000 clients cannot all ping.

## Decisions

**No timeout on a request, only on silence.** The acceptor sends four bytes if it has owed a word for
600 ms, even while it is too busy to read. The dialer pings only if it expects a reply and has heard
nothing for as long, and gives up at 1.8 s. An exchange that takes under 300 ms so costs nothing
extra. Pings alone were the first plan, but a ping waits behind a 16 MiB frame, and is never read by
a server that applies back-pressure.

**Count ticks, not time.** A process that was paused for 40 s sees one tick, and reads before it
judges. A client's patience also grows when one relay after another falls silent.

**No buffer for an idle connection.** Reads go through one scratch buffer for each thread. With 19,200
idle clients on three metadata servers, the servers grew by 2.1 KiB for each client, not counting the
kernel. The load generator took 16 KiB for each whole client, cache and all.

**A large frame takes its memory before it is read**, from a budget for its lane. Otherwise thousands
of writers each make an object server hold a fragment at once.

## Mistakes

- **A full server turned every newcomer away.** Short of files, it closed the connections of least
  standing, and one that has not yet proved itself has the least. A test with more clients than files
  found it. Strangers now have a small share of their own.
- **The extra patience never wore off.** Timing 16 silent deaths 9 s apart, no call took 3 s in the
  first five, and in the rest some took nearly 4 or waited for the server's return. A client that had once lost
  two relays in a row kept 3.6 to 7.2 s of patience for good. A connection now has it for 10 s.
- **Idle links were pinged every 600 ms**, which seemed cheap until it was multiplied by 31 peers and
  five lanes. We tried every 10 s. With 32 metadata servers and 19,200 idle clients on one machine
  (load average about 110), a server's share fell from 1,370 to 710 TCP segments a second, and its CPU
  from 52 to 41 ms a second. But an *idle* link's death was then noticed after 12 s, and a fault
  test's limit of 3.6 s had been loosened to allow that. The test is back as it was, and the period
  is 1.5 s. In simulated time an idle server now sends each other 4.7 packets a second, so that
  test's budget went from 2.5 to 5. The cost on real machines has not been measured.
- **A call that could reach no server never gave up.** Its 120 s were looked at only when it fell due,
  10 s after its last copy. But each lost relay, one every 1.6 s, sent another copy. We met it in
  [following the guide](operations.md): on a mount whose key had been revoked, `ls` could not be killed
  for 4½ minutes, until the mount got the new key. The test of giving up had a live relay and a mute
  shard. Every repeat now looks at the limit.
