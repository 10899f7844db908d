//! Converts between the model's blocks and the bytes of a file.

use crate::checker::Block;

/// It is no divisor of a segment's size, so blocks share segments and span them.
pub(super) const BLOCK_BYTES: usize = 1500;
/// Stands for bytes that no single write produced.
const TORN_BLOCK: Block = Block::MAX;

pub(crate) fn encode_blocks(blocks: &[Block]) -> Vec<u8> {
    let word_count = BLOCK_BYTES / size_of::<Block>();
    blocks.iter().flat_map(|block| block.to_le_bytes().repeat(word_count)).collect()
}

pub(super) fn decode_blocks(bytes: &[u8]) -> Vec<Block> {
    let decode_block = |chunk: &[u8]| {
        let block = chunk.first_chunk().map(|word| Block::from_le_bytes(*word));
        block.filter(|block| encode_blocks(&[*block]) == chunk).unwrap_or(TORN_BLOCK)
    };
    bytes.chunks(BLOCK_BYTES).map(decode_block).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partial_and_mixed_blocks_are_torn() {
        let mut bytes = encode_blocks(&[7, 0, 8, 9]);
        assert_eq!(decode_blocks(&bytes), [7, 0, 8, 9]);
        bytes[3 * BLOCK_BYTES - 1] = 1;
        bytes.pop();
        assert_eq!(decode_blocks(&bytes), [7, 0, TORN_BLOCK, TORN_BLOCK]);
    }
}
