//! Shared values that compute their hash once, and a bounded cache of results.

use std::cell::{OnceCell, RefCell};
use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::Deref;
use std::rc::Rc;

use borsh::BorshSerialize;
use truckee_format::encode_to_vec;

const MAX_CACHE_ENTRY_COUNT: usize = 50_000;

pub(crate) fn compute_hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::with_seed(0).hash_one(value)
}

/// An immutable value that many states share.
pub(crate) struct Hashed<T>(Rc<(OnceCell<u64>, T)>);

impl<T> Hashed<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(Rc::new((OnceCell::new(), value)))
    }
}

impl<T> Clone for Hashed<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Hashed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.1
    }
}

impl<T: Hash> Hash for Hashed<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(*self.0.0.get_or_init(|| compute_hash(&self.0.1)));
    }
}

/// A request or a response, which is hashed by its encoding.
pub(crate) type Message<T> = Hashed<Encoded<T>>;

pub(crate) struct Encoded<T>(T);

impl<T: BorshSerialize> Hash for Encoded<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        encode_to_vec(&self.0).hash(hasher);
    }
}

impl<T> Message<T> {
    pub(crate) fn from_content(content: T) -> Self {
        Self::new(Encoded(content))
    }

    pub(crate) fn get_content(&self) -> &T {
        &self.0.1.0
    }
}

/// The results of one pure function, by the hash of its arguments.
pub(crate) struct Cache<T>(Option<RefCell<HashMap<u64, T, foldhash::fast::FixedState>>>);

impl<T: Clone> Cache<T> {
    pub(crate) fn new(is_enabled: bool) -> Self {
        Self(is_enabled.then(RefCell::default))
    }

    pub(crate) fn get_or_compute(&self, arguments: impl Hash, compute: impl FnOnce() -> T) -> T {
        let Some(entries) = &self.0 else { return compute() };
        let mut entries = entries.borrow_mut();
        if entries.len() >= MAX_CACHE_ENTRY_COUNT {
            entries.clear();
        }
        entries.entry(compute_hash(arguments)).or_insert_with(compute).clone()
    }
}
