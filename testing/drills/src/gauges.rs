//! Every node's metrics and memory, sampled through a sale.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use gatehouse_onsale::sale::Clock;
use tess_cluster::Cluster;
use tess_protocol::NodeId;

use crate::Figures;

pub(crate) const MEMORY: &str = "resident_bytes";
pub(crate) const NOTARIZED: &str = "tess_notarized_height";
pub(crate) const FINALIZED: &str = "tess_finalized_height";
pub(crate) const CERTIFIED: &str = "tess_certified_height";

const GROWTH_PERCENT_MAX: f64 = 10.0;
const MEMORY_PARTS: [(&str, &str); 3] = [
    ("memory of the node that grew most", MEMORY),
    ("its cache of the state", "tess_state_cache_bytes"),
    ("the batches that it holds", "tess_batches_held_bytes"),
];

/// Seconds of the sale.
pub(crate) type Span = Range<f64>;

#[derive(Default)]
pub(crate) struct Gauges(BTreeMap<NodeId, Series>);

/// One node's samples. It has none for the time that it was down.
pub(crate) struct Series(Vec<Sample>);

pub(crate) struct Sample {
    at_s: f64,
    metrics: BTreeMap<String, u64>,
}

impl Sample {
    pub(crate) fn get(&self, metric: &str) -> f64 {
        self.metrics.get(metric).map_or(0.0, |value| *value as f64)
    }
}

impl Gauges {
    /// Blocks until `end_s`. Each node has a thread, so that a slow one leaves no gap in the others' samples.
    pub(crate) fn sample(cluster: &Cluster, clock: Clock, end_s: f64, every: Duration) -> Self {
        let now_s = || clock.now_us() as f64 / 1e6;
        let follow = |node| {
            let mut samples = Vec::new();
            while now_s() < end_s {
                if let Ok(mut metrics) = cluster.metrics(node) {
                    metrics.extend(cluster.usage_of(node).map(|usage| (MEMORY.into(), usage.rss_bytes)));
                    samples.push(Sample { at_s: now_s(), metrics });
                }
                thread::sleep(every);
            }
            (node, Series(samples))
        };
        thread::scope(|scope| {
            let followers: Vec<_> =
                cluster.network().nodes().map(|node| scope.spawn(move || follow(node))).collect();
            Self(followers.into_iter().map(|follower| follower.join().expect("it does not panic")).collect())
        })
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = (NodeId, &Series)> {
        self.0.iter().map(|(node, series)| (*node, series))
    }

    /// The most that any node shows.
    pub(crate) fn worst(&self, figure: impl Fn(&Series) -> f64) -> f64 {
        self.0.values().map(figure).fold(0.0, f64::max)
    }

    /// Memory is *flat* if no node holds a tenth more in the last quarter of the trouble than in the second.
    pub(crate) fn judge_memory(&self, trouble: &Span, figures: &mut Figures) {
        let length = (trouble.end - trouble.start) / 4.0;
        let megabytes = |series: &Series, metric: &str| {
            let starts = [1.0, 3.0].map(|quarter| trouble.start + quarter * length);
            starts.map(|start| series.mean(&(start..start + length), metric) / 1e6)
        };
        let growth = |[second, last]: [f64; 2]| 100.0 * (last - second) / second;
        let grown = |series| growth(megabytes(series, MEMORY));
        let worst = self.0.values().max_by(|a, b| grown(a).total_cmp(&grown(b)));
        let of_worst = |metric| worst.map(|series| megabytes(series, metric)).unwrap_or_default();
        for (label, metric) in MEMORY_PARTS {
            let [second, last] = of_worst(metric);
            figures.add(format!("{label}: second quarter"), second, "MB");
            figures.add(format!("{label}: last quarter"), last, "MB");
        }
        figures.add("memory growth", growth(of_worst(MEMORY)), "%").in_full().at_most(GROWTH_PERCENT_MAX);
    }
}

impl Series {
    fn within(&self, span: &Span) -> &[Sample] {
        let index = |at_s| self.0.partition_point(|sample| sample.at_s < at_s);
        &self.0[index(span.start)..index(span.end)]
    }

    pub(crate) fn sum(&self, metric: &str) -> f64 {
        self.0.iter().map(|sample| sample.get(metric)).sum()
    }

    pub(crate) fn peak(&self, span: &Span, figure: impl Fn(&Sample) -> f64) -> f64 {
        self.within(span).iter().map(figure).fold(0.0, f64::max)
    }

    fn mean(&self, span: &Span, metric: &str) -> f64 {
        let samples = self.within(span);
        samples.iter().map(|sample| sample.get(metric)).sum::<f64>() / samples.len() as f64
    }

    /// What a counter gained. One that fell has been through a restart, and began again from nothing.
    pub(crate) fn gain(&self, span: &Span, counter: &str) -> f64 {
        let step = |pair: &[Sample]| match (pair[0].get(counter), pair[1].get(counter)) {
            (before, after) if after >= before => after - before,
            (_, after) => after,
        };
        self.within(span).windows(2).map(step).sum()
    }

    /// The longest that a height was not seen to rise, in seconds.
    pub(crate) fn longest_pause(&self, span: &Span, height: &str) -> f64 {
        let pairs = self.within(span).windows(2);
        let rises = pairs.filter(|pair| pair[1].get(height) > pair[0].get(height)).map(|pair| pair[1].at_s);
        let moments: Vec<_> = [span.start].into_iter().chain(rises).chain([span.end]).collect();
        moments.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max)
    }
}
