//! The source of keys, salts, identifiers and jitter.
//!
//! Outside simulations it keeps no state, which a fork or a restored snapshot would duplicate.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use rand::rngs::{ChaCha20Rng, SysRng};
use rand::{Rng, RngExt, SeedableRng, TryRng};

/// A cryptographic random generator. It is injected so that a simulation can replay a seed.
///
/// Generate a value where it is used. One that is generated ahead is in every copy of the process.
#[derive(Clone)]
pub struct Entropy(Source);

#[derive(Clone)]
enum Source {
    /// Each call expands a new seed from this function.
    Stateless(fn() -> [u8; 32]),
    Seeded(Arc<Mutex<ChaCha20Rng>>),
}

/// Linux reseeds its generator when the hypervisor announces a restore. Without that announcement
/// it can repeat itself until its next periodic reseed, and only the time separates two copies.
fn generate_system_seed() -> [u8; 32] {
    let mut kernel_bytes = [0; 32];
    SysRng.try_fill_bytes(&mut kernel_bytes).expect("getrandom cannot fail for 32 bytes");
    let time_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    blake3::keyed_hash(&kernel_bytes, &time_ns.to_le_bytes()).into()
}

impl Entropy {
    /// Returns a generator that asks the operating system on every call.
    pub fn from_system() -> Self {
        Self(Source::Stateless(generate_system_seed))
    }

    /// Builds a reproducible generator. Anyone who knows `seed` knows every key made from it.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Source::Seeded(Arc::new(Mutex::new(ChaCha20Rng::from_seed(seed)))))
    }

    /// Overwrites `salts` with the salts for `plaintext`.
    ///
    /// The system's salts are a keyed hash of `plaintext`. So even a repeated seed does not encrypt
    /// two different plaintexts under one key and nonce.
    pub(crate) fn fill_salts(&self, salts: &mut [u8], plaintext: &[u8]) {
        match &self.0 {
            Source::Stateless(generate_seed) => {
                let mut hasher = blake3::Hasher::new_keyed(&generate_seed());
                hasher.update(plaintext).finalize_xof().fill(salts);
            }
            Source::Seeded(generator) => generator.lock().fill_bytes(salts),
        }
    }

    /// Overwrites `buffer` with random bytes.
    pub fn fill_bytes(&self, buffer: &mut [u8]) {
        self.fill_salts(buffer, &[]);
    }

    /// Returns `LENGTH` random bytes.
    pub fn generate_bytes<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        let mut bytes = [0; LENGTH];
        self.fill_bytes(&mut bytes);
        bytes
    }

    /// Returns a random identifier.
    pub fn generate_u128(&self) -> u128 {
        u128::from_le_bytes(self.generate_bytes())
    }

    /// Returns a uniform value in `0..bound`, or 0 if `bound` is 0.
    pub fn generate_below(&self, bound: u64) -> u64 {
        let range = 0..bound.max(1);
        match &self.0 {
            Source::Stateless(generate_seed) => {
                ChaCha20Rng::from_seed(generate_seed()).random_range(range)
            }
            Source::Seeded(generator) => generator.lock().random_range(range),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write, pipe};
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    use super::*;
    use crate::cipher::SALT_BYTES;
    use crate::{Encoding, ReadKey, SegmentCodec};

    #[expect(unsafe_code, reason = "only pre_exec runs code in a forked process")]
    fn generate_in_fork(entropy: &Entropy) -> [u8; 32] {
        let ((mut reader, mut writer), entropy) = (pipe().unwrap(), entropy.clone());
        let mut command = Command::new("true");
        // SAFETY: the closure does not allocate, and takes no lock that another thread can hold.
        unsafe { command.pre_exec(move || writer.write_all(&entropy.generate_bytes::<32>())) };
        assert!(command.status().unwrap().success());
        let mut bytes = [0; 32];
        reader.read_exact(&mut bytes).unwrap();
        bytes
    }

    #[test]
    fn copies_of_a_process_generate_different_bytes() {
        let entropy = Entropy::from_system();
        entropy.generate_u128();
        assert_ne!(generate_in_fork(&entropy), generate_in_fork(&entropy));
        assert_ne!(generate_in_fork(&entropy), entropy.generate_bytes());
    }

    #[test]
    fn repeated_seed_gives_different_plaintexts_different_salts() {
        let (entropy, key) =
            (Entropy(Source::Stateless(|| [7; 32])), ReadKey::from_secret([1; 32]));
        let codec = SegmentCodec::new(Encoding::default());
        let [first, second] = [1, 2].map(|last_byte| {
            let plaintext = [&[0; 4095][..], &[last_byte]].concat();
            let segment = codec.encode_segments(&key, &entropy, 0, &plaintext);
            let metadata = key.encrypt_metadata(&plaintext[4000..], &entropy);
            [segment.shares[0][..SALT_BYTES].to_vec(), metadata.0[..SALT_BYTES].to_vec()]
        });
        assert_ne!(first[0], second[0], "segment salts");
        assert_ne!(first[1], second[1], "metadata salts");
    }
}
