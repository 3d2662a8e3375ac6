# Nobody found a manager that had moved

Rank 2. Breaks P44, P63. Fixed.

**How it showed.** The guide's recipe cut every server off from the managers once the moved one led. A mount could not outlive the move of all three, and an old process that ran on kept the cluster unhealthy.

**Cause.** The managers' addresses were read once, from the configuration. Two processes under one name took turns at its place.

**Fix.** Servers and clients use the map's addresses, and then the configured ones. The leader refuses a running server whose name has since been started at another address, and a manager that is refused so stops working.

**Test.** `a_manager_moves_under_running_servers_even_if_its_old_process_is_left`. The new session of an evicted mount has no test of its own.

**Cost.** A displaced manager does not exit, or it would be started again. It has to be stopped by hand.
