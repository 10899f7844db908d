# Open: three kinds of large write are still split

**Found by.** A model tester.

**Symptom.** A crash tore a 100 MiB write at 48 MiB after another thread's finished, aligned write of 1 MiB. It also tore a `writev` of a header and a large payload, and
other appends landed inside such a call. Appends through a second entry of the file on the same mount landed inside every large append.

**Cause.** [Bug 66's fix](66-large-writes-tear.md) joins a call's requests by their size and thread (`split_calls.rs`, `is_maximal_request`) and by one inode's lock. These cases escape that.

**Fix.** None has been tried.

**Test.** None yet.
