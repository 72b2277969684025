//! A bar chart in inline SVG, coloured by the page's style sheet.

use maud::{Markup, html};

pub struct Bar {
    pub label: String,
    pub value: f64,
    /// Drawn as a line across the bar.
    pub reference: Option<f64>,
    pub highlighted: bool,
    /// Shown under the pointer.
    pub detail: String,
}

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 210.0;
const LEFT: f64 = 48.0;
const TOP: f64 = 10.0;
const BASE: f64 = HEIGHT - 26.0;
const WIDEST_BAR: f64 = 64.0;
const LETTER: f64 = 6.5;

impl Bar {
    pub fn new(label: impl ToString, value: f64, detail: String) -> Self {
        Self { label: label.to_string(), value, reference: None, highlighted: false, detail }
    }
}

/// Nothing at all, if there are no bars.
pub fn chart(title: &str, caption: &str, bars: &[Bar]) -> Markup {
    let axis =
        Axis::up_to(bars.iter().map(|bar| bar.value.max(bar.reference.unwrap_or(0.0))).fold(0.0, f64::max));
    let slot = (WIDTH - LEFT) / bars.len() as f64;
    let letters =
        bars.windows(2).map(|pair| (pair[0].label.len() + pair[1].label.len()) / 2).max().unwrap_or(0);
    let label_every = ((letters + 1) as f64 * LETTER / slot).ceil().max(1.0) as usize;
    html! {
        @if !bars.is_empty() {
            h2 { (title) }
            p.caption { (caption) }
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(title) {
                (axis.draw())
                @for (index, bar) in bars.iter().enumerate() {
                    @let middle = LEFT + slot * (index as f64 + 0.5);
                    (draw(bar, middle, (slot * 0.75).min(WIDEST_BAR), &axis))
                    @if index % label_every == 0 {
                        text x=(middle) y=(BASE + 18.0) text-anchor="middle" { (bar.label) }
                    }
                }
            }
        }
    }
}

fn draw(bar: &Bar, middle: f64, width: f64, axis: &Axis) -> Markup {
    let (left, top) = (middle - width / 2.0, axis.y(bar.value));
    html! {
        rect.highlighted[bar.highlighted] x=(left) y=(top) width=(width) height=(BASE - top) { title { (bar.detail) } }
        @if let Some(y) = bar.reference.map(|value| axis.y(value)) {
            line.reference x1=(left) x2=(left + width) y1=(y) y2=(y) {}
        }
    }
}

/// From zero, in steps of 1, 2 or 5 times a power of ten.
#[derive(Debug, PartialEq)]
struct Axis {
    step: f64,
    steps: u32,
}

impl Axis {
    fn up_to(largest: f64) -> Self {
        let largest = if largest.is_normal() { largest } else { 1.0 };
        let unit = 10f64.powf((largest / 5.0).log10().floor());
        let step =
            [1.0, 2.0, 5.0].into_iter().find(|times| largest <= 5.0 * times * unit).unwrap_or(10.0) * unit;
        Self { step, steps: (largest / step).ceil() as u32 }
    }

    fn y(&self, value: f64) -> f64 {
        BASE - (BASE - TOP) * value / (self.step * f64::from(self.steps))
    }

    fn draw(&self) -> Markup {
        let decimals = (-self.step.log10().floor()).max(0.0) as usize;
        html! {
            @for value in (0..=self.steps).map(|steps| f64::from(steps) * self.step) {
                line x1=(LEFT) x2=(WIDTH) y1=(self.y(value)) y2=(self.y(value)) {}
                text x=(LEFT - 8.0) y=(self.y(value) + 4.0) text-anchor="end" { (format!("{value:.decimals$}")) }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_axis_holds_the_largest_value_in_a_few_round_steps() {
        for (largest, step, steps) in [(7.3, 2.0, 4), (100.0, 20.0, 5), (260.0, 100.0, 3), (0.0, 0.2, 5)] {
            assert_eq!(Axis::up_to(largest), Axis { step, steps });
        }
    }
}
