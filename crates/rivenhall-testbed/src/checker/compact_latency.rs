//! A latency in two bytes, so that a machine's record holds a large sample.

use serde::{Deserialize, Serialize};

/// The four-digit mantissas, 1000 to 9999.
const CODES_PER_DECADE: u64 = 9000;

/// Microseconds, rounded up to four significant digits and limited to 7 hours.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct CompactLatency(#[serde(with = "postcard::fixint::le")] u16);

impl CompactLatency {
    pub(super) fn from_microseconds(latency_us: u64) -> Self {
        let exponent = latency_us.max(1000).ilog10() - 3;
        let mantissa = latency_us.div_ceil(10_u64.pow(exponent));
        Self((u64::from(exponent) * CODES_PER_DECADE + mantissa).try_into().unwrap_or(u16::MAX))
    }

    pub(super) fn to_microseconds(self) -> u64 {
        let code = u64::from(self.0);
        let exponent = code.saturating_sub(1000) / CODES_PER_DECADE;
        (code - exponent * CODES_PER_DECADE) * 10_u64.pow(exponent as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_is_rounded_up_to_four_digits_and_keeps_its_order() {
        let latencies = [0, 999, 9999, 10_000, 10_001, 99_999, 259_123, u64::MAX]
            .map(CompactLatency::from_microseconds);
        assert!(latencies.is_sorted());
        assert_eq!(
            latencies.map(CompactLatency::to_microseconds),
            [0, 999, 9999, 10_000, 10_010, 100_000, 259_200, 25_350_000_000]
        );
    }
}
