//! Totals that several threads update.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Clone, Default)]
pub(crate) struct Counter(Arc<AtomicU64>);

impl Counter {
    pub fn get_total(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn set_total(&self, total: u64) {
        self.0.store(total, Ordering::Relaxed);
    }

    /// Adds `amount` and returns the previous total.
    pub fn add_amount(&self, amount: u64) -> u64 {
        self.0.fetch_add(amount, Ordering::Relaxed)
    }

    pub fn subtract_amount(&self, amount: u64) {
        let subtract = |total: u64| Some(total.saturating_sub(amount));
        let _ = self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract);
    }

    /// Adds `amount` until the result is dropped.
    pub fn charge_amount(&self, amount: u64) -> Charge {
        self.add_amount(amount);
        Charge { counter: self.clone(), amount }
    }
}

/// A contribution to a [`Counter`].
pub(crate) struct Charge {
    counter: Counter,
    amount: u64,
}

impl Charge {
    pub fn get_amount(&self) -> u64 {
        self.amount
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.counter.subtract_amount(self.amount);
    }
}
