//! The page that Prometheus scrapes.

use std::collections::BTreeMap;
use std::fmt;

use hyper::StatusCode;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::{Reply, reply};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Samples are named as in a node's status, such as `calls_total{verdict="replied"}`. A name that ends in `_total` is a counter's, and
/// one that ends in `_bucket` a histogram's, which has no label but `le`. The others are gauges.
pub fn metrics_page(samples: impl IntoIterator<Item = (String, u64)>) -> Reply {
    match Families::of(samples).text() {
        Ok(page) => reply(StatusCode::OK, OPEN_METRICS, page),
        Err(_) => reply(StatusCode::INTERNAL_SERVER_ERROR, "text/plain", "a metric cannot be encoded\n"),
    }
}

type Labels = Vec<(String, String)>;

/// The samples of each name.
#[derive(Debug)]
struct Families(BTreeMap<String, BTreeMap<Labels, u64>>);

impl Families {
    fn of(samples: impl IntoIterator<Item = (String, u64)>) -> Self {
        let mut families = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (series, value) in samples {
            let (name, labels) = series.split_once('{').unwrap_or((&series, ""));
            let labels =
                labels.trim_end_matches("\"}").split("\",").filter_map(|label| label.split_once("=\""));
            let labels = labels.map(|(label, value)| (label.into(), value.into())).collect();
            families.entry(name.to_owned()).or_default().entry(labels).or_insert(value);
        }
        Self(families)
    }

    fn text(self) -> Result<String, fmt::Error> {
        let (mut registry, mut page) = (Registry::default(), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut page, &registry).map(|()| page)
    }

    fn encode_histogram(
        &self,
        encoder: &mut DescriptorEncoder,
        name: &str,
        cumulative: &BTreeMap<Labels, u64>,
    ) -> fmt::Result {
        let bucket =
            |(labels, count): (&Labels, &u64)| Some((labels.first()?.1.parse::<f64>().ok()?, *count));
        let mut buckets = Vec::from_iter(cumulative.iter().filter_map(bucket));
        buckets.sort_by(|(one, _), (other, _)| one.total_cmp(other));
        let mut below = 0;
        for (_, count) in &mut buckets {
            *count = count.saturating_sub(below);
            below += *count;
        }
        let sum = self.0.get(&format!("{name}_sum")).and_then(|it| it.get(&Labels::new())).unwrap_or(&0);
        let mut metric = encoder.encode_descriptor(name, "", None, MetricType::Histogram)?;
        metric.encode_histogram::<NoLabelSet>(*sum as f64, below, &buckets, None)
    }
}

impl Collector for Families {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, samples) in &self.0 {
            let (stem, suffix) = name.rsplit_once('_').unwrap_or((name, ""));
            match suffix {
                "bucket" => self.encode_histogram(&mut encoder, stem, samples)?,
                "sum" | "count" if self.0.contains_key(&format!("{stem}_bucket")) => {}
                "total" => encode_each(
                    encoder.encode_descriptor(stem, "", None, MetricType::Counter)?,
                    samples,
                    |it, value| it.encode_counter::<NoLabelSet, _, u64>(value, None),
                )?,
                _ => encode_each(
                    encoder.encode_descriptor(name, "", None, MetricType::Gauge)?,
                    samples,
                    |it, value| it.encode_gauge(value),
                )?,
            }
        }
        Ok(())
    }
}

fn encode_each(
    mut metric: MetricEncoder,
    samples: &BTreeMap<Labels, u64>,
    encode: impl Fn(&mut MetricEncoder, &u64) -> fmt::Result,
) -> fmt::Result {
    samples.iter().try_for_each(|(labels, value)| match labels.is_empty() {
        true => encode(&mut metric, value),
        false => encode(&mut metric.encode_family(labels)?, value),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_keep_their_names_and_labels_and_buckets_come_in_the_order_of_their_bounds() {
        let samples = [
            (r#"calls_total{to="[::1]:80",verdict="replied"}"#, 5),
            ("limit", u64::MAX),
            (r#"wait_bucket{le="+Inf"}"#, 9),
            (r#"wait_bucket{le="100"}"#, 7),
            (r#"wait_bucket{le="25"}"#, 2),
            ("wait_count", 9),
            ("wait_sum", 800),
        ];

        let page = Families::of(samples.map(|(name, value)| (name.into(), value))).text().unwrap();

        assert_eq!(
            Vec::from_iter(page.lines().filter(|line| !line.starts_with("# HELP"))),
            [
                "# TYPE calls counter",
                r#"calls_total{to="[::1]:80",verdict="replied"} 5"#,
                "# TYPE limit gauge",
                "limit 18446744073709551615",
                "# TYPE wait histogram",
                "wait_sum 800.0",
                "wait_count 9",
                r#"wait_bucket{le="25.0"} 2"#,
                r#"wait_bucket{le="100.0"} 7"#,
                r#"wait_bucket{le="+Inf"} 9"#,
                "# EOF",
            ]
        );
    }
}
