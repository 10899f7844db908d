//! A share's record that its latest root is final.

use truckee_format::Version;

use super::{Control, ShareHost, ShareMachine};
use crate::{Epoch, Finality, Reply, Response};

impl Control {
    /// Returns the share's evidence that `version` is final, if it has any.
    pub fn get_finality(&self, version: Version) -> Option<&Finality> {
        self.finality.as_ref().filter(|finality| finality.get_version() >= version)
    }
}

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Records the valid `finality`, unless the share has evidence for a later version, or as good for the same.
    pub fn record_finality(&mut self, finality: Finality) -> Result<(), H::Error> {
        let get_rank = |it: &Finality| (it.get_version(), matches!(it, Finality::Signed(_)));
        if self.host.get_control().finality.as_ref().map(get_rank) >= Some(get_rank(&finality)) {
            return Ok(());
        }
        self.update_control(|control| control.finality = Some(finality))
    }

    /// Answers a commit of `version` in `epoch`. Record its root first. Evidence needs no vote, so a
    /// share returns it in any state.
    pub fn answer_commit(&mut self, epoch: Epoch, version: Version) -> Response {
        self.host.check_fork()?;
        let result = self.check_commit(epoch);
        match self.host.get_control().get_finality(version) {
            Some(finality) => Ok(Reply::Final(finality.clone())),
            None => result.map(|()| Reply::Done),
        }
    }
}
