//! A line chart over the seconds of a run, as inline SVG, with the faults marked.

use std::collections::BTreeMap;
use std::fmt::Write;

use maud::{Markup, html};
use tess_cluster::Fault;

use crate::record::Applied;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 280.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 12.0;
const TOP: f64 = 14.0;
const BOTTOM: f64 = HEIGHT - 26.0;
const COLOURS: [&str; 8] =
    ["#2f7ed8", "#17a2a8", "#e8833a", "#c9a400", "#8d6cd1", "#d6455d", "#3f9b53", "#8a8f98"];

pub(super) struct Series {
    pub(super) name: String,
    /// A second and a value. Infinity is drawn at the top edge.
    pub(super) points: Vec<(f64, f64)>,
    /// Drawn thinly in the same colour.
    pub(super) shadow: Vec<(f64, f64)>,
}

pub(super) struct Chart<'a> {
    pub(super) seconds: f64,
    pub(super) logarithmic: bool,
    pub(super) series: Vec<Series>,
    pub(super) faults: &'a [Applied],
}

pub(super) fn colour(series: usize) -> &'static str {
    COLOURS[series % COLOURS.len()]
}

impl Chart<'_> {
    pub(super) fn draw(&self) -> Markup {
        let ticks = self.value_ticks();
        let scale = |value: f64| if self.logarithmic { value.ln() } else { value };
        let (low, high) = (scale(ticks[0]), scale(ticks[ticks.len() - 1]));
        let x = |second: f64| (LEFT + (RIGHT - LEFT) * (second / self.seconds).min(1.0)).round();
        let y = |value| BOTTOM - (BOTTOM - TOP) * ((scale(value) - low) / (high - low)).clamp(0.0, 1.0);
        let path = |points: &[(f64, f64)]| {
            points.iter().fold(String::new(), |mut path, (second, value)| {
                let _ = write!(path, "{},{:.1} ", x(*second), y(*value));
                path
            })
        };
        html! {
            svg viewBox={"0 0 " (WIDTH) " " (HEIGHT)} role="img" {
                @for tick in &ticks {
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(y(*tick)) y2=(y(*tick)) {}
                    text x=(LEFT - 8.0) y=(y(*tick) + 4.0) text-anchor="end" { (tick) }
                }
                @for second in even_ticks(0.0, self.seconds).into_iter().filter(|tick| *tick <= self.seconds) {
                    text x=(x(second)) y=(HEIGHT - 6.0) text-anchor="middle" { (second) " s" }
                }
                @for ((at_ms, is_repair), label) in self.marks() {
                    @let at = x(at_ms as f64 / 1e3);
                    g.fault.repair[is_repair] {
                        title { (label) }
                        line x1=(at) x2=(at) y1=(TOP) y2=(BOTTOM) {}
                        path d={"M" (at) " " (TOP) "l-5 -9h10z"} {}
                    }
                }
                @for (index, series) in self.series.iter().enumerate() {
                    polyline.shadow stroke=(colour(index)) points=(path(&series.shadow)) {}
                    polyline stroke=(colour(index)) points=(path(&series.points)) { title { (series.name) } }
                }
            }
            p.legend {
                @for (index, series) in self.series.iter().enumerate().take(COLOURS.len()) {
                    span { i style={"background:" (colour(index))} {} (series.name) }
                }
            }
        }
    }

    /// At least two, enclosing every finite value.
    fn value_ticks(&self) -> Vec<f64> {
        let points = self.series.iter().flat_map(|series| series.points.iter().chain(&series.shadow));
        let values = points.map(|(_, value)| *value).filter(|value| value.is_finite());
        let low = values.clone().reduce(f64::min).unwrap_or(1.0);
        let high = values.reduce(f64::max).unwrap_or(1.0);
        if !self.logarithmic {
            return even_ticks(low, high);
        }
        let round: Vec<f64> = round_numbers().take_while(|number| *number < 1e9).collect();
        let first = round.partition_point(|number| *number <= low).saturating_sub(1);
        let last = round.partition_point(|number| *number < high).max(first + 1);
        round[first..=last].to_vec()
    }

    /// Faults of one moment share a mark.
    fn marks(&self) -> BTreeMap<(u64, bool), String> {
        let mut marks = BTreeMap::<_, String>::new();
        for Applied { scheduled, .. } in self.faults.iter().filter(|fault| !fault.repair) {
            let is_repair = matches!(scheduled.fault, Fault::Start | Fault::Resume | Fault::Heal);
            let label = marks.entry((scheduled.at_us / 1_000, is_repair)).or_default();
            let _ = writeln!(
                label,
                "{:?}: subnet {}, nodes {:?}",
                scheduled.fault, scheduled.subnet, scheduled.nodes
            );
        }
        marks
    }
}

/// 1, 2, 5, 10, 20 and so on.
fn round_numbers() -> impl Iterator<Item = f64> {
    (0..).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(power)))
}

pub(super) fn even_ticks(low: f64, high: f64) -> Vec<f64> {
    let step = round_numbers().find(|step| step * 7.0 >= high - low).expect("round numbers never end");
    let first = (low / step).floor() as u64;
    (first..=((high / step).ceil() as u64).max(first + 1)).map(|tick| tick as f64 * step).collect()
}
