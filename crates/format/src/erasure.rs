//! The Reed-Solomon code, as polynomial interpolation over GF(2^8).
//!
//! At each byte offset, block `j` of a segment holds the value at `x = j` of one polynomial of
//! degree below k. Any k blocks determine it, so encoding and decoding are the same operation and
//! neither inverts a matrix. The library supplies only the field arithmetic, which starts no thread.

use rustfs_erasure_codec::galois_8::{div, mul, mul_slice, mul_slice_xor};

use crate::ShareIndex;

/// The widest vector of the library's kernels. They process a remainder one byte at a time.
pub(crate) const VECTOR_BYTES: usize = 64;

/// The coefficients that give the blocks of the first shares from those of k source shares.
pub(crate) struct Interpolator {
    pub(crate) sources: Vec<ShareIndex>,
    /// One row of k Lagrange coefficients for each target share.
    coefficients: Vec<u8>,
}

impl Interpolator {
    /// Prepares the shares `0..target_count`. `sources` must be distinct.
    pub(crate) fn new(sources: &[ShareIndex], target_count: usize) -> Self {
        // Subtraction in the field is XOR.
        let multiply_differences = |point: u8| {
            let others = sources.iter().filter(|source| source.0 != point);
            others.fold(1, |product, source| mul(product, point ^ source.0))
        };
        let mut coefficients = vec![0; target_count * sources.len()];
        for (row, target) in coefficients.chunks_mut(sources.len()).zip(0..) {
            row.fill(multiply_differences(target));
        }
        for (column, source) in sources.iter().enumerate() {
            let denominator = multiply_differences(source.0);
            for (row, target) in coefficients.chunks_mut(sources.len()).zip(0..) {
                row[column] = match sources.contains(&ShareIndex(target)) {
                    true => u8::from(target == source.0),
                    false => div(row[column], mul(denominator, target ^ source.0)),
                };
            }
        }
        Self { sources: sources.to_vec(), coefficients }
    }

    /// Fills `output` with the bytes of share `target`. Each of `inputs` is at least as long.
    ///
    /// A target that is also a source costs one copy.
    pub(crate) fn compute_block<'a>(
        &self,
        target: usize,
        inputs: impl Iterator<Item = &'a [u8]>,
        output: &mut [u8],
    ) {
        let row = &self.coefficients[target * self.sources.len()..][..self.sources.len()];
        let terms = row.iter().zip(inputs).filter(|(coefficient, _)| **coefficient != 0);
        for (term_index, (&coefficient, input)) in terms.enumerate() {
            let input = &input[..output.len()];
            match (term_index, coefficient) {
                (0, 1) => output.copy_from_slice(input),
                (0, _) => mul_slice(coefficient, input, output),
                _ => mul_slice_xor(coefficient, input, output),
            }
        }
    }
}
