//! Reads an input as a sequence of decisions.

/// The unread bytes of a script. Once they are exhausted, every decision is 0, which means no
/// mutation.
#[derive(Clone, Copy)]
pub(crate) struct Choices<'a>(pub(crate) &'a [u8]);

impl Choices<'_> {
    /// Moves the next `byte_count` bytes into a script of their own.
    pub(crate) fn split_script(&mut self, byte_count: usize) -> Self {
        let (script, rest) = self.0.split_at(byte_count.min(self.0.len()));
        self.0 = rest;
        Self(script)
    }

    fn read_integer(&mut self, byte_count: usize) -> u64 {
        self.split_script(byte_count).0.iter().fold(0, |value, byte| value << 8 | u64::from(*byte))
    }

    /// Returns an index below `count`, or 0 if `count` is 0.
    pub(crate) fn choose_index(&mut self, count: usize) -> usize {
        self.read_integer(if count <= 32 { 1 } else { 3 }) as usize % count.max(1)
    }

    /// Returns true for one script in `count`.
    pub(crate) fn choose_one_in(&mut self, count: usize) -> bool {
        self.choose_index(count) == count - 1
    }

    pub(crate) fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.choose_index(items.len())].clone()
    }

    /// Returns a replacement for `current`, an integer of `byte_count` bytes. It prefers boundaries.
    pub(crate) fn choose_integer(&mut self, current: u64, byte_count: usize) -> u64 {
        let delta = self.choose_item(&[0, 1, 1, 2, 3]);
        let power = 1_u64 << self.choose_index(8 * byte_count.min(8));
        match self.choose_index(9) {
            0 => current.wrapping_add(delta),
            1 => current.wrapping_sub(delta),
            2 => delta,
            3 => u64::MAX - delta,
            4 => power,
            5 => power.wrapping_sub(delta),
            6 => current ^ power,
            7 => self.choose_index(70) as u64,
            _ => self.read_integer(byte_count.min(8)),
        }
    }
}
