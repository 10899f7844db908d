//! Derives an input from a seed, and runs a target on it.

use std::cell::RefCell;
use std::panic;
use std::sync::Once;

use truckee_testkit::Random;

use crate::allocator::measure_peak;
use crate::choices::Choices;
use crate::fixture::build_fixtures;
use crate::mutation::mutate_bytes;

const SCRIPT_BYTES: usize = 2048;

thread_local! {
    /// A panic in a task often causes others, so only the first names the cause.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            FIRST_PANIC.with_borrow_mut(|message| _ = message.get_or_insert(info.to_string()));
            previous_hook(info);
        }));
    });
}

/// Whether the code under test took an input as valid. A useful run has both verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It parsed the input, or the mutations left the data usable.
    Accepted,
    /// It returned an error.
    Rejected,
}

impl From<bool> for Verdict {
    fn from(is_accepted: bool) -> Self {
        if is_accepted { Self::Accepted } else { Self::Rejected }
    }
}

/// What the bytes of a target's input mean.
#[derive(Clone, Copy)]
pub enum Inputs {
    /// They go to the parser. The function generates valid examples.
    Corpus(fn() -> Vec<Vec<u8>>),
    /// They select the mutations that the target applies to live data. An empty script has none.
    Script,
}

/// One entry point for untrusted bytes.
#[derive(Clone, Copy)]
pub struct Target {
    /// The name on the command line.
    pub name: &'static str,
    /// What an input is.
    pub inputs: Inputs,
    /// Feeds one input to the production code, on the calling thread.
    pub run: fn(&[u8]) -> Verdict,
    /// The most that an input of up to 64 KiB may raise the heap, including any simulated grid.
    pub max_heap_bytes: usize,
}

/// Why an input failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The production code or an assertion panicked at this location, with this message.
    Panic(String),
    /// The heap grew by this many bytes, which is over the target's bound.
    Allocation(usize),
}

impl Target {
    /// Returns valid inputs.
    pub fn build_corpus(&self) -> Vec<Vec<u8>> {
        match self.inputs {
            Inputs::Corpus(build_corpus) => build_corpus(),
            Inputs::Script => vec![Vec::new()],
        }
    }

    /// Returns the input that `seed` derives from `corpus`.
    pub fn generate_input(&self, corpus: &[Vec<u8>], seed: u64) -> Vec<u8> {
        let mut random = Random::from_seed(seed);
        if let Inputs::Script = self.inputs {
            return random.generate_bytes(SCRIPT_BYTES);
        }
        let mut input = random.choose_item(corpus);
        for _ in 0..random.choose_item(&[1, 1, 1, 2, 2, 3, 8]) {
            let donor = &corpus[random.generate_index(corpus.len())];
            mutate_bytes(&mut input, donor, &mut Choices(&random.generate_bytes(32)));
        }
        input
    }

    /// Runs `input`, and returns its verdict and peak heap growth. An abort reports `seed`.
    pub fn check_input(
        &self,
        input: &[u8],
        seed: Option<u64>,
    ) -> Result<(Verdict, usize), Failure> {
        build_fixtures();
        install_panic_hook();
        match measure_peak(seed, || panic::catch_unwind(|| (self.run)(input))) {
            (Err(_), _) => Err(Failure::Panic(FIRST_PANIC.take().unwrap_or_default())),
            (_, peak_bytes) if peak_bytes > self.max_heap_bytes => {
                Err(Failure::Allocation(peak_bytes))
            }
            (Ok(verdict), peak_bytes) => Ok((verdict, peak_bytes)),
        }
    }
}
