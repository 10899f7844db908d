//! Mutations of bytes, and of values through their Borsh encoding.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::choices::Choices;

/// Separators, boundary values and multi-byte characters for the text formats.
const TOKENS: &str = "0|-1|255|65536|4294967296|4398046511104|9223372036854775808|\
    18446744073709551615|99999999999999999999999|1e999|1.5|nan|\"|'|\\|,|;|\t|\n|\r\n|\r| |=|-|/|*|\
    #|%|%00|%2F|..|:|[|]|{|}|\0|\u{feff}|é|ß|İ|\u{a0}|\u{2028}|🦀|W/|years|EiB";
/// Enough of a script for one call of [`mutate_value`].
pub(crate) const MUTATION_SCRIPT_BYTES: usize = 48;
/// The most fields in one element of a list.
const MAX_ELEMENT_FIELDS: usize = 80;

fn replace_integer(bytes: &mut [u8], choices: &mut Choices) {
    let length = bytes.len().min(8);
    let mut current = [0; 8];
    current[..length].copy_from_slice(&bytes[..length]);
    let value = choices.choose_integer(u64::from_le_bytes(current), length);
    bytes.fill(if value == u64::MAX { 0xff } else { 0 });
    bytes[..length].copy_from_slice(&value.to_le_bytes()[..length]);
}

/// Returns an offset in `bytes`. It prefers integers and tags to hashes, ciphertext and padding.
fn choose_offset(bytes: &[u8], choices: &mut Choices) -> usize {
    let get_window = |offset: usize| &bytes[offset.saturating_sub(8)..bytes.len().min(offset + 8)];
    let is_candidate = |offset: &usize| {
        let zero_count = get_window(*offset).iter().filter(|byte| **byte == 0).count();
        (2..16).contains(&zero_count)
    };
    let start = choices.choose_index(bytes.len());
    if choices.choose_one_in(4) {
        return start;
    }
    let candidates: Vec<_> = (0..bytes.len()).filter(is_candidate).collect();
    candidates.get(start % candidates.len().max(1)).copied().unwrap_or(start)
}

/// Overwrites a few bytes of `bytes`.
pub(crate) fn mutate_in_place(bytes: &mut [u8], choices: &mut Choices) {
    let offset = choose_offset(bytes, choices);
    let length = choices.choose_item(&[1, 1, 2, 4, 8, 8]).min(bytes.len() - offset);
    match choices.choose_index(6) {
        0..4 => replace_integer(&mut bytes[offset..][..length], choices),
        4 => {
            let end = bytes.len().min(offset + 1);
            let big_endian = &mut bytes[end.saturating_sub(length)..end];
            big_endian.reverse();
            replace_integer(big_endian, choices);
            big_endian.reverse();
        }
        _ => {
            let source = choose_offset(bytes, choices);
            let length = choices.choose_index(64).min(bytes.len() - source.max(offset));
            bytes.copy_within(source..source + length, offset);
        }
    }
}

/// Overwrites, inserts or removes bytes. An insertion may come from `donor`.
pub(crate) fn mutate_bytes(bytes: &mut Vec<u8>, donor: &[u8], choices: &mut Choices) {
    let start = choose_offset(bytes, choices);
    let end = bytes.len().min(start + choices.choose_index(32));
    let token = choices.choose_item(&TOKENS.split('|').collect::<Vec<_>>());
    let (range, replacement) = match choices.choose_index(12) {
        0..5 => return mutate_in_place(bytes, choices),
        5 => (start..end, Vec::new()),
        6 => (start..bytes.len(), Vec::new()),
        7 => (start..start, bytes[start..end].repeat(choices.choose_item(&[1, 2, 300]))),
        8 => (start..start, token.into()),
        9 => (start..bytes.len(), donor[choose_offset(donor, choices)..].to_vec()),
        _ => {
            let is_digit = |offset: &usize| bytes[*offset].is_ascii_digit();
            let start = (start..bytes.len()).find(is_digit).unwrap_or(start);
            (start..start + (start..bytes.len()).take_while(is_digit).count(), token.into())
        }
    };
    bytes.splice(range, replacement);
}

/// Borsh writes each integer, tag, length prefix and byte array with one call.
#[derive(Clone, Default)]
struct Fields(Vec<Vec<u8>>);

impl Write for Fields {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.push(bytes.to_vec());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn decode_fields<T: BorshDeserialize>(fields: &[&[Vec<u8>]]) -> Option<T> {
    let bytes: Vec<&[u8]> = fields.iter().copied().flatten().map(Vec::as_slice).collect();
    borsh::from_slice(&bytes.concat()).ok()
}

/// Treats field `index` as a length prefix or an option's tag, and changes the number of elements.
fn resize_list<T: BorshDeserialize>(
    fields: &[Vec<u8>],
    index: usize,
    choices: &mut Choices,
) -> Option<T> {
    let (before, [prefix, after @ ..]) = fields.split_at(index) else { return None };
    let count = match prefix[..] {
        [1] => 1,
        _ => u32::from_le_bytes(prefix[..].try_into().ok()?) as usize,
    };
    let encode_count = |count: usize| [count.to_le_bytes()[..prefix.len()].to_vec()];
    if prefix.len() == 4 && after.first().is_some_and(|bytes| bytes.len() == count) {
        let length = choices.choose_item(&[0, count - 1, count + 1, count / 2, 2 * count, 700]);
        let bytes = after[0].iter().copied().cycle().take(length).collect();
        return decode_fields(&[before, &encode_count(length), &[bytes], &after[1..]]);
    }
    let copy_count = if prefix.len() == 1 { 0 } else { choices.choose_item(&[0, 0, 2, 2, 40]) };
    let prefix = encode_count(count.checked_sub(1)? + copy_count);
    (1..=after.len().min(MAX_ELEMENT_FIELDS)).find_map(|field_count| {
        let (element, rest) = after.split_at(field_count);
        decode_fields(&[&[before, &prefix], &vec![element; copy_count][..], &[rest]].concat())
    })
}

/// Changes one field of `value`, so that it still decodes. It gives up after a few attempts.
pub(crate) fn mutate_value<T: BorshSerialize + BorshDeserialize>(
    value: &mut T,
    choices: &mut Choices,
) {
    let mut fields = Fields::default();
    value.serialize(&mut fields).expect("writing to memory cannot fail");
    let mut attempt_mutation = |_| {
        let Fields(mut fields) = fields.clone();
        // Hashes outnumber the other fields, and one wrong hash is like another.
        let indexes = [(); 3].map(|()| choices.choose_index(fields.len()));
        let index = indexes.into_iter().find(|index| fields[*index].len() <= 16);
        let index = index.filter(|_| !choices.choose_one_in(4)).unwrap_or(indexes[0]);
        let length = fields[index].len();
        match (length, choices.choose_index(3)) {
            (1 | 4, 1) => return resize_list(&fields, index, choices),
            (..=16, 0 | 1) | (1, _) => replace_integer(&mut fields[index], choices),
            (_, 0) => mutate_in_place(&mut fields[index], choices),
            (_, 1) => fields[index].fill(0),
            _ => {
                let peers: Vec<_> = fields.iter().filter(|field| field.len() == length).collect();
                fields[index] = choices.choose_item(&peers).clone();
            }
        }
        decode_fields(&[&fields])
    };
    if let Some(mutated) = (0..4).find_map(&mut attempt_mutation) {
        *value = mutated;
    }
}
