//! Whether this machine had cores enough. When it has not, the sites and the nodes slow each other down.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::time::sleep;

const WORTH_A_NOTE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Load {
    /// For how long the cores were idle less than a twentieth of the time.
    saturated: Duration,
}

impl Load {
    pub async fn watch(&mut self) -> Infallible {
        loop {
            let (began, before) = (Instant::now(), ticks());
            sleep(Duration::from_secs(1)).await;
            if before.zip(ticks()).is_some_and(|(old, new)| 20.0 * (new.idle - old.idle) < new.all - old.all)
            {
                self.saturated += began.elapsed();
            }
        }
    }

    pub fn note(&self) -> Option<String> {
        let seconds = (self.saturated >= WORTH_A_NOTE).then_some(self.saturated.as_secs())?;
        Some(format!(
            "all of this machine's cores were busy for {seconds} s, which may explain delays and elections"
        ))
    }
}

struct Ticks {
    idle: f64,
    all: f64,
}

fn ticks() -> Option<Ticks> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let columns: Vec<f64> = stat.lines().next()?.split(' ').filter_map(|word| word.parse().ok()).collect();
    Some(Ticks { idle: columns.get(3..5)?.iter().sum(), all: columns.iter().sum() })
}
