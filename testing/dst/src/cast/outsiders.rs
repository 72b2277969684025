//! The kits with which the intruder calls.

use std::time::Duration;

use wardround_identity::{Kit, Role, Root, Terms, Time};

use super::name;
use crate::time::EPOCH;

pub struct Outsiders {
    /// A site of another alliance.
    pub stranger: Kit,
    /// A site that the root has admitted, and that no operator has enrolled. The flooder is another.
    pub unenrolled: Kit,
    pub flooder: Kit,
    /// An operator whose membership has ended.
    pub former: Kit,
    /// An operator whose certificate has expired.
    pub expired: Kit,
    pub reader: Kit,
}

impl Outsiders {
    pub fn of(root: &Root) -> Self {
        let week = Duration::from_secs(7 * 86_400);
        let (lasting, long_ago) =
            (Terms { certificate_lifetime: week, ..Terms::default() }, Time(EPOCH.0 / 2));
        let mut stranger = Root::generate(root.nodes.clone()).kit(name("stranger"), Role::Site, &lasting);
        stranger.root = root.public();
        let expired = |caller, terms| {
            let kit = root.kit(name(caller), Role::Operator, terms);
            kit.renewed(root.issue(&kit.membership(), long_ago, week)).expect("the root issued it");
            kit
        };
        Self {
            stranger,
            unenrolled: root.kit(name("unenrolled"), Role::Site, &lasting),
            flooder: root.kit(name("flooder"), Role::Site, &lasting),
            former: expired("former", &Terms { not_after: long_ago + week, ..lasting.clone() }),
            expired: expired("expired", &lasting),
            reader: root.kit(name("reader"), Role::Reader, &lasting),
        }
    }
}
