//! The price of teams: one dropout takes its mates out too, so a quorum is harder to reach.

/// The share of sites that drop out of a round, as forecasts assume it.
pub const USUAL_DROPOUT: f64 = 0.1;

/// Numbers of sites that are less likely than this are left out. The work would otherwise grow with the square of the sites.
const NEGLIGIBLE: f64 = 1e-20;

/// How many sites a round can count, if each drops out by itself with one chance.
#[derive(Clone, Debug)]
pub struct Turnout {
    invited: usize,
    /// The chance of each number of sites, from `fewest` on.
    chances: Vec<f64>,
    fewest: usize,
}

impl Turnout {
    /// The turnout of a round that invites teams of these sizes, until it has `invite` sites or more.
    pub fn of(sizes: impl IntoIterator<Item = usize>, invite: usize, dropout: f64) -> Self {
        let (mut invited, mut chances, mut fewest) = (0, vec![1.0], 0);
        for size in sizes {
            if invited >= invite {
                break;
            }
            let is_whole = (1.0 - dropout).powf(size as f64);
            let mut next = vec![0.0; chances.len() + size];
            for (sites, chance) in chances.iter().enumerate() {
                next[sites] += chance * (1.0 - is_whole);
                next[sites + size] += chance * is_whole;
            }
            let first = next.iter().position(|&chance| chance >= NEGLIGIBLE).unwrap_or(0);
            let last = next.iter().rposition(|&chance| chance >= NEGLIGIBLE).unwrap_or(0);
            (invited, chances, fewest) = (invited + size, next[first..=last].to_vec(), fewest + first);
        }
        Self { invited, chances, fewest }
    }

    pub fn invited(&self) -> usize {
        self.invited
    }

    /// The chance that a round lacks this quorum.
    pub fn chance_below(&self, quorum: usize) -> f64 {
        let below = self.chances.iter().take(quorum.saturating_sub(self.fewest));
        below.fold(0.0, |sum, chance| sum + chance).min(1.0)
    }

    /// The highest quorum that rounds lack with at most this chance.
    pub fn highest_quorum(&self, chance: f64) -> usize {
        Vec::from_iter(1..=self.invited).partition_point(|&quorum| self.chance_below(quorum) <= chance)
    }
}
