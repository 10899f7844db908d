//! A progress bar on standard error, if that is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use tokio::task::AbortHandle;

/// A transfer that ends sooner shows no bar.
const DISPLAY_DELAY: Duration = Duration::from_millis(500);
const REDRAW_INTERVAL: Duration = Duration::from_millis(200);
const BOUNDED_TEMPLATE: &str =
    "{prefix} [{wide_bar}] {bytes}/{total_bytes} {bytes_per_sec} ETA {eta}";
const UNBOUNDED_TEMPLATE: &str = "{prefix} {bytes} {bytes_per_sec} {elapsed} {msg}";

/// Counts the bytes of one transfer. Dropping it erases the bar.
pub struct Progress {
    bar: ProgressBar,
    redraw_task: AbortHandle,
}

impl Progress {
    /// Starts a bar for `total_bytes`, if they are known. It needs a runtime.
    pub fn start(label: &'static str, total_bytes: Option<u64>) -> Self {
        let template = if total_bytes.is_some() { BOUNDED_TEMPLATE } else { UNBOUNDED_TEMPLATE };
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let bar = ProgressBar::with_draw_target(total_bytes, ProgressDrawTarget::hidden())
            .with_style(style.progress_chars("=> "))
            .with_prefix(label);
        let redrawn_bar = bar.clone();
        let redraw_task = tokio::spawn(async move {
            tokio::time::sleep(DISPLAY_DELAY).await;
            redrawn_bar.set_draw_target(ProgressDrawTarget::stderr());
            while !redrawn_bar.is_hidden() {
                redrawn_bar.tick();
                tokio::time::sleep(REDRAW_INTERVAL).await;
            }
        });
        Self { bar, redraw_task: redraw_task.abort_handle() }
    }

    /// Counts `byte_count` more bytes.
    pub fn add_bytes(&self, byte_count: usize) {
        self.bar.inc(byte_count as u64);
    }

    /// Sets the count and the total.
    pub fn set_position(&self, byte_count: u64, total_bytes: u64) {
        self.bar.set_length(total_bytes);
        self.bar.set_position(byte_count);
    }

    /// Returns a handle that counts bytes, and prints above the bar.
    pub fn get_bar(&self) -> ProgressBar {
        self.bar.clone()
    }

    /// Erases the bar for good.
    pub fn hide_bar(&self) {
        self.redraw_task.abort();
        self.bar.finish_and_clear();
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.hide_bar();
    }
}
