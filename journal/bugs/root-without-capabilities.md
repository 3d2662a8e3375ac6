# User 0 without capabilities was root to the daemon

Rank 1. Breaks P50, P53. Fixed.

**How it showed.** With the preload library such a process looked into, made and removed names in a user's 0700 directory. It also
lifted a quota.

**Cause.** The daemon and the servers go by the user's id, and the kernel checks nothing on the socket, nor for Shoal's own
attributes.

**Fix.** For each request on the socket the daemon reads the thread's ids, groups and effective capabilities, and the sender's if
that is another process. Root is served only with the capabilities that override modes, in the daemon's user namespace. Anything
else goes through the kernel. The library forgets its answers when root's capabilities change. Quotas, projects and the names of
`trusted.` attributes take `CAP_SYS_ADMIN`, and another's layout `CAP_FOWNER`.

**Test.** `root_without_capabilities_is_refused_what_the_kernel_would_refuse`.

**Cost.** A read of `/proc/TID/status` for each request on the socket, and a `capget` for each of root's calls in the library; not
measured. Root outside the daemon's namespace of process ids cannot set quotas through the mount.
