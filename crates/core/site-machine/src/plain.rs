//! The update of a study without differential privacy, which is prepared for the encoding once and then serves every attempt.

use std::sync::{Arc, Mutex, OnceLock};
use std::{io, mem};

use wardround_encoding::{Encoding, Prepared, UpdateError};
use wardround_model::{Base, Change, Trained, Update};

/// What the trainer has handed over. The first attempt turns the large tensors in their own memory, so no second copy is held.
pub(crate) struct Plain {
    /// All but its update.
    pub trained: Trained,
    unprepared: Mutex<Update>,
    ready: OnceLock<Result<Ready, Trouble>>,
}

pub(crate) struct Ready {
    /// The tensors without pieces. The others are empty here.
    pub update: Update,
    pub prepared: Arc<Prepared>,
}

pub(crate) enum Trouble {
    Update(UpdateError),
    Unreadable(io::Error),
}

impl Plain {
    pub fn new(mut trained: Trained) -> Self {
        Self { unprepared: mem::take(&mut trained.update).into(), trained, ready: OnceLock::new() }
    }

    /// Prepares the update, unless an earlier attempt has. It waits if one is still at it.
    pub fn prepare(&self, encoding: &Encoding, base: &Base, seed: u32) -> Result<&Ready, &Trouble> {
        let prepare = || {
            let mut update = mem::take(&mut *self.unprepared.lock().expect("nothing panics under this lock"));
            let surveyed = encoding.survey(wardround_encoding::Trained { update: &update, base }, seed);
            let take = |tensor: usize| {
                mem::replace(&mut update.changes_mut()[tensor], Change::Float32(Vec::new())).into()
            };
            let prepared = surveyed.and_then(|surveyed| encoding.prepare(surveyed, base, take));
            base.check_reads().map_err(Trouble::Unreadable)?;
            Ok(Ready { prepared: prepared.map_err(Trouble::Update)?.into(), update })
        };
        self.ready.get_or_init(prepare).as_ref()
    }

    /// # Panics
    /// Unless it has been prepared.
    pub fn ready(&self) -> &Ready {
        self.ready.get().and_then(|ready| ready.as_ref().ok()).expect("the update has been prepared")
    }
}
