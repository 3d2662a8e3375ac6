# With pages of 64 KiB a long write would be taken for several

Rank 3. Breaks P10, P29, P39. Fixed.

**How it showed.** By reading. No machine with such pages was at hand.

**Cause.** The daemon took a request for full only above 1 MiB less 4 KiB, or at 256 pieces. A request holds 1 MiB's worth of its caller's pages, so with pages of 64 KiB it can be 64 KiB short, or have 16 pieces.

**Fix.** `RequestLimits` derives both limits from the machine's page size.

**Test.** `no_request_that_the_kernel_has_cut_is_taken_for_its_calls_last_at_any_page_size`, against a model of how `fuse_get_user_pages` fills a request.

**Cost.** None with pages of 4 KiB. With 64 KiB, the daemon looks at the call of every write of 16 bytes or more.
