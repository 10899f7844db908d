//! Looks up a name in a salvaged version of a directory, with no quorum.

use std::sync::Arc;

use truckee_client::{Capability, SalvagedVersion};

use crate::decision::Outcome;
use crate::entry::Sealer;
use crate::intent::{BlockingIntent, Outcomes};
use crate::page::{PAGE_BYTES, Page, PageIndex};
use crate::tree::{Interruption, Pages, Tree};
use crate::{Directories, Entry, Error, Result};

impl Directories {
    /// Returns the entry `name` of `salvaged`, a version of the directory with `capability`.
    ///
    /// A transaction that is unfinished in that version counts as aborted, so the entry may be outdated.
    pub async fn get_salvaged_entry(
        &self,
        capability: &Capability,
        salvaged: &SalvagedVersion,
        name: &[u8],
    ) -> Result<Entry> {
        let page_count = (salvaged.get_size() / PAGE_BYTES as u64) as PageIndex;
        let (mut pages, mut outcomes) = (Pages::new(), Outcomes::new());
        let stored = loop {
            let result = {
                let mut tree = Tree::new(&pages, page_count, salvaged.get_version());
                tree.context.outcomes = outcomes.clone();
                tree.get_entry(name)
            };
            match result {
                Ok(stored) => break stored.ok_or_else(|| Error::NotFound(name.to_vec()))?,
                Err(Interruption::Failed(error)) => return Err(error),
                Err(Interruption::MissingPages(indexes)) => {
                    for index in indexes {
                        let offset = u64::from(index) * PAGE_BYTES as u64;
                        let bytes = salvaged.read_range(offset, PAGE_BYTES as u32).await?;
                        pages.insert(index, Arc::new(Page::decode(bytes)?));
                    }
                }
                Err(Interruption::Blocked(blocking_intent)) => {
                    let id = match blocking_intent {
                        BlockingIntent::Intent { decision, .. } => decision.id,
                        BlockingIntent::Marker { marker, .. } => marker.move_id,
                        BlockingIntent::OutdatedPlan => unreachable!("a lookup has no plan"),
                    };
                    outcomes.insert(id, Outcome::Aborted);
                }
            }
        };
        let entropy = self.get_client().get_entropy();
        let sealer = capability.get_write_key().map(|key| Sealer::new(key, entropy.clone()));
        Entry::new(name, stored, sealer)
    }
}
