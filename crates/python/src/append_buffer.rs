//! The uncommitted bytes of a file object in mode `a`, once they exceed one edit.

use bytes::Bytes;
use futures::stream;
use pyo3::prelude::*;
use tokio::sync::Mutex;
use tokio_util::io::StreamReader;
use truckee_client::StreamPosition;

use crate::error::Result;
use crate::file::File;
use crate::overlay::Overlay;
use crate::reader::allocate_buffer;
use crate::runtime::{Executor, ProcessBound};

#[pyclass(frozen, module = "truckee._native")]
pub(crate) struct AppendBuffer(ProcessBound<Mutex<Overlay>>);

#[pymethods]
impl AppendBuffer {
    #[new]
    fn new(python: Python) -> Result<Self> {
        let overlay = python.detach(|| Overlay::new(0))?;
        Ok(Self(Executor::get_current(python)?.bind_value(Mutex::new(overlay))))
    }

    /// Replaces all bytes from `offset` on with `data`, which must not be empty.
    fn replace_tail(&self, python: Python, offset: u64, data: &[u8]) -> Result<()> {
        self.0.run_blocking_operation(python, |overlay| async move {
            let mut overlay = overlay.lock().await;
            overlay.set_size(offset);
            Ok(overlay.write_data(offset, data)?)
        })
    }

    fn read_range(&self, python: Python, start: u64, end: u64) -> Result<Bytes> {
        self.0.run_blocking_operation(python, |overlay| async move {
            let mut buffer = allocate_buffer(&(start..end))?;
            buffer.resize((end - start) as usize, 0);
            overlay.lock().await.apply_changes(start, &mut buffer)?;
            Ok(buffer.into())
        })
    }

    /// Appends all bytes as one version. It fails with a conflict if the file changes during the upload.
    fn append_to_file(&self, python: Python, file: &File) -> Result<()> {
        let open = file.0.get_value()?;
        self.0.run_blocking_operation(python, |overlay| async move {
            let (overlay, file) = (overlay.lock().await, open.settle_file().await?);
            let base = file.get_status().await?;
            let chunks =
                overlay.read_extents().map(|it| it.map(|(_, data)| data.unwrap_or_default()));
            let source = StreamReader::new(stream::iter(chunks));
            let position = StreamPosition::Offset(base.size);
            let edit = file.stage_stream(position, source, open.start_edit()).await?;
            open.commit_edit(Some(&base), edit).await.map(drop)
        })
    }
}
