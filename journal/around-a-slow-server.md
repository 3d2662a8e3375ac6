# Around a slow server, with no change of leader

**Being tried.**

**A question for separate machines:** what do leaving a relay and feeding only a quorum gain where a network costs a server half of its CPU, and how late may a commit be before all followers are fed?
One machine cannot tell: over loopback a starved server of the scale model spent three quarters of its burst as a leader, and neither change showed above the noise.
It takes 8 servers and 8 machines of clients, of 4 cores each, which gives each server its load of the full scale. A trial build switches the variants between runs on the same file system.
