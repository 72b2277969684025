//! `flip_a_bit`: one bit changes in a sum in a node's memory.
//!
//! The runner leaves an order in a file. The node's process carries it out when the node next uses a sum, so the order
//! also outlasts a restart.

use std::sync::Arc;
use std::{fs, io};

use rand::RngExt;
use wardround_coordinator::SumPlace;

use crate::folder::RunFolder;
use crate::record::{Fact, Fault, Recorder};
use crate::scenario::Sum;
use crate::world::Draws;

type OnSum = Arc<dyn Fn(SumPlace, &mut [u8]) + Send + Sync>;

/// For the runner.
pub fn order(folder: &RunFolder, node: u64, fault: &Fault) -> io::Result<()> {
    let (orders, order) = (folder.node_flips(node), serde_json::to_vec(&fault.sum)?);
    fs::create_dir_all(&orders)?;
    let whole = orders.with_extension("new");
    fs::write(&whole, order)?;
    fs::rename(whole, orders.join(fault.fault.to_string()))
}

/// Whether the node has yet to use a sum that this fault could change.
pub fn is_waiting(folder: &RunFolder, node: u64, fault: &Fault) -> bool {
    folder.node_flips(node).join(fault.fault.to_string()).exists()
}

/// For the node's process.
pub fn on_sum(folder: &RunFolder, node: u64, draws: Draws) -> io::Result<OnSum> {
    let (orders, recorder) = (folder.node_flips(node), Recorder::append_to(&folder.record())?);
    Ok(Arc::new(move |place, words| {
        let sum = match place {
            SumPlace::NewBatch => Sum::NewBatch,
            SumPlace::HeldBatch => Sum::HeldBatch,
            SumPlace::Unmasked => Sum::Unmasked,
            SumPlace::Range => Sum::Checked,
            SumPlace::Step => Sum::Step,
            // A scenario has no name for these places.
            SumPlace::Unrotated | SumPlace::LastRows => return,
        };
        let is_for_this_sum = |order: &fs::DirEntry| {
            let wanted = fs::read(order.path()).ok().and_then(|it| serde_json::from_slice(&it).ok());
            !words.is_empty() && wanted.is_some_and(|wanted: Option<Sum>| wanted.is_none_or(|it| it == sum))
        };
        // Of several threads, only the one that removes the order carries it out.
        let mut orders = fs::read_dir(&orders).into_iter().flatten().flatten().filter(is_for_this_sum);
        if let Some(order) = orders.find(|order| fs::remove_file(order.path()).is_ok()) {
            let draws = draws.of("flip").of(&order.file_name().to_string_lossy()).at(node);
            let bit = draws.rng().random_range(0..8 * words.len());
            recorder.note(Fact::Flipped { node, sum });
            words[bit / 8] ^= 1 << (bit % 8);
        }
    }))
}
