//! A report as text for a terminal.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;

use crate::Report;

const QUANTILES: [(&str, f64); 5] =
    [("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("p99.9", 0.999), ("max", 1.0)];

fn to_milliseconds(microseconds: u64) -> f64 {
    microseconds as f64 / 1000.0
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (totals, seconds) = (self.compute_totals(), self.get_elapsed_seconds());
        let kinds = [("read", &totals.read), ("write", &totals.write)];
        writeln!(
            formatter,
            "{} clients on {} files for {seconds:.1} s: {:.0} operations/s\n",
            self.client_count,
            self.file_count,
            totals.count_successes() / seconds
        )?;
        write!(formatter, "{:5} {:>10} {:>9} {:>8}", "", "count", "ops/s", "MiB/s")?;
        QUANTILES.iter().try_for_each(|(name, _)| write!(formatter, " {name:>8}"))?;
        writeln!(formatter, " {:>8}  (ms)", "stall")?;
        for (name, statistics) in kinds {
            let count = statistics.latency.count_samples();
            let (rate, mebibytes) =
                (count as f64 / seconds, statistics.bytes as f64 / seconds / f64::from(1 << 20));
            write!(formatter, "{name:5} {count:>10} {rate:>9.0} {mebibytes:>8.1}")?;
            for (_, quantile) in QUANTILES {
                let latency = to_milliseconds(statistics.latency.compute_quantile_us(quantile));
                write!(formatter, " {latency:>8.2}")?;
            }
            writeln!(formatter, " {:>8.2}", to_milliseconds(statistics.longest_stall_us))?;
        }

        let mut errors = Vec::new();
        for (name, statistics) in kinds {
            let counts = statistics.errors.iter();
            errors.extend(counts.map(|(kind, count)| format!("{count} {name} {kind}")));
        }
        if self.warmup_error_count > 0 {
            errors.push(format!("{} in the warm-up", self.warmup_error_count));
        }
        let errors = if errors.is_empty() { "none".into() } else { errors.join(", ") };
        writeln!(formatter, "\nerrors:       {errors}")?;
        if self.start_delay.count_samples() > 0 {
            let [p50, p99] = [0.5, 0.99]
                .map(|quantile| to_milliseconds(self.start_delay.compute_quantile_us(quantile)));
            writeln!(formatter, "start delay:  p50 {p50:.2} ms, p99 {p99:.2} ms (in the latency)")?;
        }
        let (usage, verification) = (&self.usage, &self.verification);
        let (sent, received) = (ByteSize(usage.bytes_sent), ByteSize(usage.bytes_received));
        let request_count = usage.request_count;
        writeln!(
            formatter,
            "network:      {sent} sent, {received} received, {request_count} requests"
        )?;
        writeln!(
            formatter,
            "client CPU:   {:.2} s, {:.0} us per operation",
            usage.cpu_seconds,
            usage.cpu_seconds * 1e6 / totals.count_successes().max(1.0)
        )?;
        writeln!(
            formatter,
            "verification: {} violations, {} verified, {} of {} files read again",
            verification.violation_count,
            ByteSize(verification.verified_bytes),
            verification.rechecked_file_count,
            self.file_count
        )?;
        verification.violations.iter().try_for_each(|text| writeln!(formatter, "  {text}"))
    }
}
