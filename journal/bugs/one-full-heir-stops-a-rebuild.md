# One full disk held up a rebuild for good

Rank 3. Breaks P62, P146. Fixed.

**How it showed.** An independent tester of the object servers (a model) lost one of 14 servers while another's disk was nearly full. The rebuild had not ended after 120 s, though twelve disks were under half full.

**Cause.** The planner never moved a position that was catching up.

**Fix.** A position whose heir is full goes to a server with room. The full heir stays a former owner, and is read from meanwhile.

**Test.** `an_heir_whose_disk_fills_is_replaced_and_read_from_meanwhile`.

**Cost.** Some fragments move twice.
