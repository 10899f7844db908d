# A sync to a local disk and back trashes a link's owner

Found by a model tester (access).

**Symptom.** The round trip replaced a linked file by a copy if a link sorted before the owner, so the purge ended its versions and outside links. A read-only link became writable. A link that became read-only in the source failed in every run.

**Cause.** Hard links have neither an owner nor an access, so the lowest path became the owner, and all links writable. `store_entry` refused any entry with the file of the old one.

**Fix.** The name that owns the file in the destination stays the primary one, and an existing link keeps its access. A download makes a separate file of a read-only link and reports that; an upload leaves such a link alone while its contents are equal. A link may replace a link to the same file.

**Options.** A hard link with a warning keeps the round trip exact, but any upload of that tree to a new place then gives write access to the shared file.

**Cost.** One lookup for each hard-linked name. A download with a read-only link exits with 1. If the owner is edited locally, the upload makes that link a separate file with the old contents, as the source has it.

**Tests.** `round_trip_through_a_local_disk_keeps_owners_and_read_only_links`, `link_becomes_read_only_with_its_source`, `read_only_link_that_stays_outlasts_the_deletion_of_its_owner`.
