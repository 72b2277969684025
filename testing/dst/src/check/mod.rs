//! One small checker for each promise. None calls the code whose result it judges.
//!
//! Most read the history once the run is over. Those in [`Watch`] look at the nodes as it goes on. Agreement and
//! [`boots`] are checked at each entry of the log.

mod audit;
mod batches;
mod boots;
pub(crate) mod budget;
mod chain;
mod cheats;
mod closing;
mod counting;
mod files;
mod honesty;
mod leftovers;
mod mean;
mod pool;
mod privacy;
mod progress;
mod seal;
mod shares;
pub(crate) mod sums;
mod teams;
mod verdicts;
mod write_ahead;

pub(crate) use self::leftovers::leftovers;
pub(crate) use self::verdicts::judge_entry;
use crate::env::Env;

#[derive(Default)]
pub(crate) struct Watch {
    batches: batches::Watch,
    closing: closing::Watch,
    leftovers: leftovers::Watch,
    progress: progress::Watch,
    seal: seal::Watch,
    shares: shares::Watch,
}

/// The error says what was seen.
type Finding = Result<(), String>;

pub(crate) fn judge(env: &Env) -> Vec<Violation> {
    violations([
        (Promise::Mean, mean::check(env)),
        (Promise::Sums, sums::check(env)),
        (Promise::Teams, teams::check(env)),
        (Promise::Counting, counting::check(env)),
        (Promise::Verdicts, verdicts::check(env)),
        (Promise::Chain, chain::check(env)),
        (Promise::Audit, audit::check(env)),
        (Promise::Privacy, privacy::check(env)),
        (Promise::WriteAheadRecord, write_ahead::check(env)),
        (Promise::Honesty, honesty::check(env)),
        (Promise::Cheats, cheats::check(env)),
    ])
}

impl Watch {
    pub fn look(&mut self, env: &Env) -> Vec<Violation> {
        // Inquests are slow, so a run that holds one for a wrong sum ends at once.
        let has_suspects = env.log.study().is_some_and(|study| !study.suspicions().suspended().is_empty());
        violations([
            (Promise::Honesty, if has_suspects { honesty::check(env) } else { Ok(()) }),
            (Promise::BatchesKept, self.batches.look(env)),
            (Promise::Closing, self.closing.look(env)),
            (Promise::SealKept, self.seal.look(env)),
            (Promise::SharesKept, self.shares.look(env)),
            (Promise::FilesKept, files::look(env)),
            (Promise::NoLeftovers, self.leftovers.look(env)),
            (Promise::Progress, self.progress.look(env)),
        ])
    }
}

fn violations(findings: impl IntoIterator<Item = (Promise, Finding)>) -> Vec<Violation> {
    findings
        .into_iter()
        .filter_map(|(promise, finding)| Some(Violation { promise, detail: finding.err()? }))
        .collect()
}

macro_rules! ensure {
    ($holds:expr, $($detail:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            return Err(format!($($detail)+));
        }
    };
}
use crate::{Promise, Violation};
use ensure;
