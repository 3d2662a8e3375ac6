# `shoal_stat` crashed on a null buffer

Rank 4. Breaks P134. Fixed.

**How it showed.** An independent tester of the clients (a model) got `SIGSEGV` where `stat` gives `EFAULT`.

**Cause.** The C interface lacked the preload library's check of the buffer's address.

**Fix.** Such a call is left to the kernel.

**Test.** `the_c_interface_refuses_a_null_buffer_as_stat_does` crashed without the fix.

**Cost.** None.
