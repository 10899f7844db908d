//! A framed stream that keeps its peer's roster current.

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll, ready};

use truckee_protocol::{RosterError, SignedRoster};

use super::catalog::CatalogSerials;
use super::reader::FrameReader;
use super::writer::FrameWriter;
use super::{Frame, create_format_error};
use crate::{Rejection, RosterCell, Stream};

pub(crate) struct Channel {
    pub(crate) stream: Box<dyn Stream>,
    pub(crate) reader: FrameReader,
    pub(crate) writer: FrameWriter,
    pub(crate) roster: RosterCell,
    /// The highest serial that the peer has announced, sent or been sent.
    pub(crate) peer_serial: u64,
    /// On a server, the highest feature level that the caller supports.
    pub(crate) caller_level: u32,
    /// The serial of the last roster that the peer sent.
    received_serial: Option<u64>,
    /// The serial in the last `RosterSerial` frame, or else the one when the channel opened.
    announced_serial: u64,
    pub(super) catalog_serials: CatalogSerials,
}

impl Channel {
    pub(crate) fn new(stream: Box<dyn Stream>, roster: RosterCell) -> Self {
        let (reader, writer) = Default::default();
        let announced_serial = roster.get_serial();
        Self {
            stream,
            reader,
            writer,
            roster,
            peer_serial: 0,
            caller_level: 0,
            received_serial: None,
            announced_serial,
            catalog_serials: CatalogSerials::default(),
        }
    }

    /// Queues the roster if the peer's is older. Call it before queueing any later frame.
    pub(crate) fn share_roster(&mut self) {
        if self.roster.get_serial() > self.peer_serial {
            self.push_roster();
        }
    }

    /// Tells the peer of a roster change while no request or response is due.
    ///
    /// Servers send each other only the serial. Each has connections to most others, so the whole
    /// roster would cost it bytes in proportion to the square of the grid's size.
    pub(crate) fn announce_roster(&mut self, is_between_servers: bool) {
        let serial = self.roster.get_serial();
        if !is_between_servers {
            self.share_roster();
        } else if serial > self.announced_serial {
            self.announced_serial = serial;
            self.writer.push_frame(Frame::RosterSerial(serial));
        }
    }

    /// Records that the peer has the roster with `serial`.
    pub(crate) fn receive_serial(&mut self, serial: u64) {
        self.peer_serial = self.peer_serial.max(serial);
    }

    pub(crate) fn push_roster(&mut self) {
        let (serial, frame) = self.roster.get_frame();
        self.peer_serial = serial;
        self.writer.push_encoded(frame);
    }

    /// Offers a roster from the peer to the cell. After a rejection, no later frame may be processed.
    pub(crate) fn receive_roster(
        &mut self,
        signed: SignedRoster,
    ) -> io::Result<Result<(), Rejection>> {
        if self.received_serial.replace(signed.serial) >= Some(signed.serial) {
            return Err(create_format_error("the roster serial did not increase"));
        }
        self.receive_serial(signed.serial);
        match self.roster.offer_roster(signed) {
            Ok(_) => Ok(Ok(())),
            Err(RosterError::Diverged) => Ok(Err(Rejection::DivergedRoster)),
            Err(error) => Err(create_format_error(error)),
        }
    }

    pub(crate) fn poll_size(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        self.reader.poll_size(context, &mut *self.stream)
    }

    pub(crate) fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Frame>> {
        self.reader.poll_frame(context, &mut *self.stream)
    }

    /// Writes as much as the stream takes now. The task is woken when it takes more.
    pub(crate) fn write_available(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let _is_flushed = self.writer.poll_flush(context, &mut *self.stream)?;
        Ok(())
    }

    pub(crate) async fn flush_frames(&mut self) -> io::Result<()> {
        poll_fn(|context| self.writer.poll_flush(context, &mut *self.stream)).await
    }

    /// Flushes, then reads one handshake frame of at most `max_bytes`.
    pub(crate) async fn exchange_frames(&mut self, max_bytes: usize) -> io::Result<Frame> {
        self.flush_frames().await?;
        poll_fn(|context| match ready!(self.poll_size(context))? {
            frame_bytes if frame_bytes <= max_bytes => self.poll_frame(context),
            frame_bytes => Poll::Ready(Err(create_format_error(format!(
                "handshake frame of {frame_bytes} bytes, limit {max_bytes}"
            )))),
        })
        .await
    }
}
