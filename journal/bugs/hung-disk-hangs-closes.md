# One hung disk hung closes with no limit

Rank 1. Breaks P7, P11. Fixed.

**How it showed.** One of six object disks stopped finishing writes. 68 to 129 of 200 closes hung, though the server was marked down. So did one close with two servers.

**Cause.** The server's connections lived, and a call waited for as long as its connection did. A writer went around a slow server only within a budget. Readers, surveys,
handovers and `fsck` waited in the same way.

**Fix.** Every call to an object server goes through one place, and ends there: once the server has answered its caller nothing for 65 s, or for 10 s if the latest map calls it down.
A server whose disk has hung also refuses all puts, so this takes no managers.

**Test.** `no_write_stays_with_a_stalled_server_that_the_map_calls_down`, `reads_and_writes_end_though_all_servers_stall_and_the_map_does_not_tell`,
`a_disk_that_has_hung_refuses_the_puts_that_wait_for_it`.

**Cost.** The closes still wait until the hang is noticed: 21 and 23 s in the two runs. A call to a server that is merely so slow is now made again, or fails.
