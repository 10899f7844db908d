# A drain freed the intact ranges of an unrecoverable version

One range of a retained version with fewer than k intact copies made every copy of that version fail. Once over f members had reported that, former members freed their shares.
A drain so turned the loss of 64 KiB into the loss of the whole version.

| Option | Result |
|---|---|
| Former members keep their shares | They block targets on a small grid, and `mark-lost` still destroys the ranges |
| A member copies the intact ranges before it reports the version | Chosen. The usual rule of W holders then applies |

The copy tries a subtree, and descends six levels where that fails. A group that fails, or a subtree without hashes, is staged as damaged, but only under the same verdict as the version:
silent servers count as possible holders. After a restart the share reports the version as stored until a scrub or a read meets the damage, as with any rot.

Test: `drain_keeps_the_intact_ranges_of_an_unrecoverable_version`.
