# Where a checkpoint's time goes

**A measurement, not a decision.** It is taken at full scale before the work on speed of release 0.6, and again after each large change.

## The question for separate machines

With 19,200 clients and 32 metadata servers, what do the machines do until nine in ten have closed, and who is last? One machine cannot tell. It has the cores for a quarter of the clients, its loopback costs far less than a network, and no host withholds its cores from one server at a time.
That takes 32 servers and 32 machines of clients, with 4 cores each. Files of 4 KiB never reach the 12 object servers, so those get one core each.
