//! One dealer's parcels, which each holder gets with the proof that they are the dealer's.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use wardround_merkle::Tree;
use wardround_protocol::{Committee, Exhibit};
use wardround_secagg::{DealTerms, Delivery, Parcel, parcel_tree};

use super::{Dealt, Seated};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcels {
    by_seat: Vec<Parcel>,
    #[serde(skip)]
    tree: OnceLock<Arc<Tree>>,
}

impl Parcels {
    /// `None` unless the terms are for these parcels, and for this committee and its threshold.
    pub fn under(terms: &DealTerms, by_seat: Vec<Parcel>, seated: &Seated) -> Option<Self> {
        let parcels = Self { by_seat, tree: OnceLock::new() };
        let fits = parcels.by_seat.len() == seated.committee.holders.len()
            && terms.threshold() == seated.threshold
            && terms.covers(parcels.tree(&seated.committee));
        fits.then_some(parcels)
    }

    pub fn of(&self, seat: u32) -> &Parcel {
        &self.by_seat[seat as usize]
    }

    fn tree(&self, committee: &Committee) -> &Tree {
        self.tree.get_or_init(|| Arc::new(parcel_tree(&committee.share_keys(), &self.by_seat)))
    }
}

impl Dealt {
    pub fn delivery(&self, place: u32, seat: u32) -> Delivery {
        let parcels = &self.parcels[place as usize];
        Delivery { parcel: *parcels.of(seat), proof: parcels.tree(&self.seated.committee).prove(seat.into()) }
    }

    pub(in crate::round) fn exhibit(&self, place: u32, seat: u32) -> Exhibit {
        Exhibit {
            context: self.context.clone(),
            dealer: self.placed(place),
            holder: self.seated.committee.share_key(seat),
            delivery: self.delivery(place, seat),
        }
    }
}
