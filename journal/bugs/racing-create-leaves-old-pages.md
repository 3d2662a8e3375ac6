# An `O_TRUNC` that met an existing file left old pages

Rank 2. Breaks P33, P101. Fixed.

**How it showed.** An independent tester who tried suspected bugs (a model) found it. An open with `O_CREAT` and `O_TRUNC` met a mapped file that another node had just linked. After 70 of 211 such opens, the mapping still showed the old bytes.

**Cause.** The truncation within the client's open announced nothing. Only the kernel's own request to truncate did.

**Fix.** That truncation waits for the file's mappers too.

**Test.** `an_open_that_empties_a_file_waits_for_its_mappers`.

**Cost,** by counting. One request, unless the truncation's answer shows that nobody maps the file.
