//! The price of teams: one dropout takes its mates out too, so a quorum is harder to reach.

/// The share of sites that drop out of a round, as forecasts assume it.
pub const USUAL_DROPOUT: f64 = 0.1;

/// How many sites a round can count, if each drops out by itself with one chance.
#[derive(Clone, Debug)]
pub struct Turnout {
    /// The chance of each number of sites, from none to all.
    chances: Vec<f64>,
}

impl Turnout {
    /// The turnout of a round that invites teams of these sizes, until it has `invite` sites or more.
    pub fn of(sizes: impl IntoIterator<Item = usize>, invite: usize, dropout: f64) -> Self {
        let mut chances = vec![1.0];
        for size in sizes {
            if chances.len() > invite {
                break;
            }
            let is_whole = (1.0 - dropout).powf(size as f64);
            let mut next = vec![0.0; chances.len() + size];
            for (sites, chance) in chances.iter().enumerate() {
                next[sites] += chance * (1.0 - is_whole);
                next[sites + size] += chance * is_whole;
            }
            chances = next;
        }
        Self { chances }
    }

    pub fn invited(&self) -> usize {
        self.chances.len() - 1
    }

    /// The chance that a round lacks this quorum.
    pub fn chance_below(&self, quorum: usize) -> f64 {
        self.chances.iter().take(quorum).sum::<f64>().min(1.0)
    }

    /// The highest quorum that rounds lack with at most this chance.
    pub fn highest_quorum(&self, chance: f64) -> usize {
        (1..=self.invited()).take_while(|&quorum| self.chance_below(quorum) <= chance).count()
    }
}
