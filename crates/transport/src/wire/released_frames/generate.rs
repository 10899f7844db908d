//! Writes a fixture with the current code. It searches for inputs that the decoder accepts, so it finds the
//! variants of nested types without a list of them. Hashes and signatures are arbitrary bytes.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};

use borsh::BorshDeserialize;
use data_encoding::HEXLOWER;
use strum::VariantNames;
use truckee_format::Entropy;
use truckee_protocol::{FileRequest, Request};

use crate::wire::{Frame, encode_frame};

const SEARCH_COUNT: usize = 200_000;
const MAX_ATTEMPT_COUNT: usize = 400;
const MAX_FIELD_COUNT: usize = 400;
const SEGMENT_BYTES: u32 = 4096;
/// Above the tag of every variant.
const TAG_LIMIT: u64 = 64;

/// Answers each of the decoder's reads with the next of `fields`, or appends a random one.
struct FieldReader<'a> {
    fields: &'a mut Vec<Vec<u8>>,
    read_count: usize,
    entropy: &'a Entropy,
}

fn generate_field(length: usize, entropy: &Entropy) -> Vec<u8> {
    let choose_item = |items: &[u64]| items[entropy.generate_below(items.len() as u64) as usize];
    let integer = match length {
        1 => entropy.generate_below(choose_item(&[2, 3, 8, 16, TAG_LIMIT])),
        // Counts, and the length of a sealed value.
        4 => choose_item(&[0, 0, 1, 1, 1, 1, 2, 48]),
        ..=16 => 1 + entropy.generate_below(100),
        17..=64 => return vec![b'a' + entropy.generate_below(26) as u8; length],
        _ => 0,
    };
    integer.to_le_bytes().into_iter().chain(std::iter::repeat(0)).take(length).collect()
}

impl Read for FieldReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.read_count == MAX_FIELD_COUNT || buffer.len() == SEGMENT_BYTES as usize {
            return Err(io::Error::other("the frame is too long"));
        }
        if self.read_count == self.fields.len() {
            self.fields.push(generate_field(buffer.len(), self.entropy));
        }
        buffer.copy_from_slice(&self.fields[self.read_count]);
        self.read_count += 1;
        Ok(buffer.len())
    }
}

/// Extends `fields` until they decode, and replaces the last ones after each failure.
fn complete_frame(fields: &mut Vec<Vec<u8>>, entropy: &Entropy) -> Option<Frame> {
    (0..MAX_ATTEMPT_COUNT).find_map(|_| {
        let frame = Frame::deserialize_reader(&mut FieldReader { fields, read_count: 0, entropy });
        let has_encoding_shape = fields.iter().rev().map(Vec::len).take(4).eq([4, 1, 1, 1]);
        if frame.is_err() && has_encoding_shape && entropy.generate_below(2) == 0 {
            // Few random encodings are valid.
            let encoding = [vec![3], vec![10], vec![2], SEGMENT_BYTES.to_le_bytes().into()];
            fields.splice(fields.len() - encoding.len().., encoding);
        } else if frame.is_err() {
            let max_count = [1, 1, 1, 1, 1, 1, 4, 16][entropy.generate_below(8) as usize];
            let removed_count = 1 + entropy.generate_below(max_count) as usize;
            fields.truncate(fields.len().saturating_sub(removed_count));
        }
        frame.ok()
    })
}

/// Returns each type, variant and Boolean in a `Debug` text, with the type and field that contain it.
fn list_features(text: &str) -> BTreeSet<String> {
    let (mut features, mut scopes) = (BTreeSet::new(), vec![("", "")]);
    let text = text.replace(" {", "{");
    for token in text.split_inclusive(|it: char| !it.is_alphanumeric() && it != '_') {
        let word = token.trim_end_matches(|it: char| !it.is_alphanumeric());
        let scope = *scopes.last().expect("the brackets are balanced");
        if word.starts_with(char::is_uppercase) || ["true", "false"].contains(&word) {
            features.insert(format!("{}.{}={word}", scope.0, scope.1));
        }
        match token.chars().last() {
            Some('{' | '(' | '[') if ["", "Some"].contains(&word) => scopes.push(scope),
            Some('{' | '(' | '[') => scopes.push((word, "")),
            Some('}' | ')' | ']') => _ = scopes.pop(),
            Some(':') => scopes.last_mut().expect("the brackets are balanced").1 = word,
            _ => {}
        }
    }
    features
}

/// Returns the `Debug` text of `frame` without the contents of strings.
fn describe_structure(frame: &Frame) -> String {
    let text = format!("{frame:?}").replace("\\\\", "").replace("\\\"", "");
    text.split('"').step_by(2).collect()
}

#[test]
#[ignore = "writes a fixture to the absolute path in TRUCKEE_FRAMES_PATH"]
fn generate_frames() {
    let (entropy, mut features) = (Entropy::from_seed([7; 32]), BTreeSet::new());
    let mut samples = Vec::<(Vec<Vec<u8>>, Frame, BTreeSet<String>)>::new();
    for _ in 0..SEARCH_COUNT {
        let parent = samples.get(entropy.generate_below(samples.len() as u64 + 1) as usize);
        let mut fields = parent.map_or(Vec::new(), |(fields, ..)| fields.clone());
        fields.truncate(entropy.generate_below(fields.len() as u64 + 1) as usize);
        let Some(frame) = complete_frame(&mut fields, &entropy) else { continue };
        let own_features = list_features(&describe_structure(&frame));
        if !own_features.is_subset(&features) {
            features.extend(own_features.clone());
            samples.push((fields, frame, own_features));
        }
    }
    for name in [Request::VARIANTS, FileRequest::VARIANTS].concat() {
        let suffix = format!("={}", name.replace('_', ""));
        assert!(features.iter().any(|it| it.to_lowercase().ends_with(&suffix)), "no {name}");
    }
    // A later sample often has all features of an earlier one.
    let mut lines = BTreeSet::new();
    while let Some((_, frame, own_features)) = samples.pop() {
        if !own_features.is_disjoint(&features) {
            features.retain(|feature| !own_features.contains(feature));
            let mut bytes = Vec::new();
            encode_frame(&frame, 0, &mut bytes);
            lines.insert((format!("{frame:?}"), HEXLOWER.encode(&bytes)));
        }
    }
    let mut file =
        std::fs::File::create_new(std::env::var("TRUCKEE_FRAMES_PATH").unwrap()).unwrap();
    lines.iter().for_each(|(text, hexadecimal)| writeln!(file, "{hexadecimal}\t{text}").unwrap());
}
