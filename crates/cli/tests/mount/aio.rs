//! Reads and writes with `io_submit`, one call at a time.

#![expect(unsafe_code, reason = "rustix has no io_submit")]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

const IOCB_CMD_PREAD: u16 = 0;
const IOCB_CMD_PWRITE: u16 = 1;

/// An `aio_context_t` for one call.
pub struct AioContext(libc::c_ulong);

impl AioContext {
    pub fn new() -> Self {
        let mut context: libc::c_ulong = 0;
        // SAFETY: `context` is valid for a write.
        let result = unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut context) };
        assert_eq!(result, 0, "io_setup failed: {}", io::Error::last_os_error());
        Self(context)
    }

    pub fn read_at(&mut self, file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.run_call(IOCB_CMD_PREAD, file, &raw mut *buffer, offset)
    }

    pub fn write_at(&mut self, file: &File, data: &[u8], offset: u64) -> io::Result<usize> {
        self.run_call(IOCB_CMD_PWRITE, file, data, offset)
    }

    fn run_call(
        &mut self,
        opcode: u16,
        file: &File,
        buffer: *const [u8],
        offset: u64,
    ) -> io::Result<usize> {
        // SAFETY: all fields of an `iocb` are integers.
        let mut call: libc::iocb = unsafe { std::mem::zeroed() };
        (call.aio_lio_opcode, call.aio_fildes) = (opcode, file.as_raw_fd() as u32);
        (call.aio_buf, call.aio_nbytes) = (buffer.expose_provenance() as u64, buffer.len() as u64);
        call.aio_offset = offset as i64;
        // The fields of an `io_event`. The third is the result.
        let (calls, mut event) = ([&raw mut call], [0i64; 4]);
        // SAFETY: the callers borrow `buffer`, and this block ends only after the call has completed.
        unsafe {
            let count = libc::syscall(libc::SYS_io_submit, self.0, 1usize, calls.as_ptr());
            assert_eq!(count, 1, "io_submit failed: {}", io::Error::last_os_error());
            while libc::syscall(
                libc::SYS_io_getevents,
                self.0,
                1usize,
                1usize,
                &raw mut event,
                0usize,
            ) != 1
            {}
        }
        usize::try_from(event[2]).map_err(|_| io::Error::from_raw_os_error(-event[2] as i32))
    }
}

impl Drop for AioContext {
    fn drop(&mut self) {
        // SAFETY: no call is in progress, and the context is not used again.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}
