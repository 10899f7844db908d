//! The permission bits of transferred files.

pub const PERMISSION_BITS: u16 = 0o777;
pub const SET_ID_BITS: u16 = 0o6000;
pub const OWNER_BITS: u16 = 0o700;
pub const OWNER_READ_WRITE: u16 = 0o600;
pub const GROUP_BITS: u16 = 0o070;
const OTHER_BITS: u16 = 0o007;

/// Returns `mode` without any permission for the group, or for others, if `source_mode` does not
/// let them read.
pub fn restrict_mode(mode: u16, source_mode: u16) -> u16 {
    const READ_BITS: u16 = 0o444;
    let is_denied = |class_bits: &u16| source_mode & class_bits & READ_BITS == 0;
    [GROUP_BITS, OTHER_BITS].into_iter().filter(is_denied).fold(mode, |mode, bits| mode & !bits)
}
