//! How close the links of `--link-mbit` come to what is asked of them. It needs root.
//!
//! `cargo bench -p gatehouse-onsale --bench links`

use std::time::Duration;

use gatehouse_onsale::links::Calibration;

const TRANSFER: Duration = Duration::from_secs(8);

fn main() -> anyhow::Result<()> {
    for (mbit, rtt_ms) in [(100, 30), (300, 30), (1_000, 10), (300, 300)] {
        let Calibration { median_rtt, loss_percent, uplink_mbit, downlink_mbit, usage, .. } =
            Calibration::of(mbit, Duration::from_millis(rtt_ms), TRANSFER)?;
        println!(
            "{mbit} Mbit/s at {rtt_ms} ms: {uplink_mbit:.0} up, {downlink_mbit:.0} down, {median_rtt:.1?}, {loss_percent:.3}% lost; {}",
            usage.describe(2.0 * TRANSFER.as_secs_f64())
        );
    }
    Ok(())
}
