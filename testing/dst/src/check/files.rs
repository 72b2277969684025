//! At every moment each saved file would outlast the loss of as many more disks as may still be lost.

use super::{Finding, ensure};
use crate::world::World;

pub fn look(world: &World) -> Finding {
    for file in world.env.log.ledger.study().into_iter().flat_map(|study| study.files()) {
        let disks = || world.nodes.iter().map(|node| &node.disk);
        let copies = disks().filter(|disk| disk.has(&file)).count();
        let excused = disks().filter(|disk| disk.is_damaged && !disk.has(&file)).count();
        ensure!(copies + excused > world.nodes.len() / 2, "the saved file {file:.8} is on {copies} disk(s)");
    }
    Ok(())
}
