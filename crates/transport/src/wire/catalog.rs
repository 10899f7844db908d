//! Keeps the snapshot catalog of a channel's peer current.

use std::io;
use std::sync::Arc;

use truckee_format::Stamp;
use truckee_protocol::{CredentialError, SignedCatalog};

use super::{Channel, Frame, create_format_error};
use crate::CatalogRejection;

/// What the two ends of one channel have told each other.
#[derive(Default)]
pub(crate) struct CatalogSerials {
    /// The highest serial that the peer has announced, sent or been sent.
    peer_serial: Stamp,
    /// The highest serial that the peer knows this process to have.
    announced_serial: Stamp,
}

impl Channel {
    /// Queues the catalog if the peer's is older, or else any serial that spares the peer sending its own.
    /// Call it before queueing a request, a response or a notice.
    pub(crate) fn share_catalog(&mut self) {
        let (cell, serials) = (self.roster.get_catalog_cell(), &mut self.catalog_serials);
        if cell.get_serial() > serials.announced_serial
            && let Some(signed) = cell.get_signed_catalog()
        {
            let serial = signed.catalog.serial;
            let is_needed = serial > serials.peer_serial;
            self.writer.push_frame(if is_needed {
                Frame::Catalog(signed)
            } else {
                Frame::CatalogSerial(serial)
            });
            (serials.announced_serial, serials.peer_serial) =
                (serial, serial.max(serials.peer_serial));
        }
    }

    /// Tells a new caller the catalog's serial, so that it sends no copy. The caller may still need one.
    pub(crate) fn announce_catalog_serial(&mut self) {
        let serial = self.roster.get_catalog_cell().get_serial();
        if serial > Stamp(0) {
            self.writer.push_frame(Frame::CatalogSerial(serial));
        }
    }

    /// Records that the peer has the catalog with `serial`.
    pub(crate) fn receive_catalog_serial(&mut self, serial: Stamp) {
        self.catalog_serials.peer_serial = self.catalog_serials.peer_serial.max(serial);
    }

    /// Offers a catalog from the peer to the cell.
    pub(crate) fn receive_catalog(&mut self, signed: Arc<SignedCatalog>) -> io::Result<()> {
        self.receive_catalog_serial(signed.catalog.serial);
        match self.roster.get_catalog_cell().offer_catalog(&self.roster.get(), signed) {
            // An honest peer keeps the catalog of a revoked manager until another manager signs one.
            Err(CatalogRejection::Signer(CredentialError::Revoked)) => Ok(()),
            result => result.map_err(create_format_error),
        }
    }
}
