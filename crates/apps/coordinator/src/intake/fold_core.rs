//! A spike: the decisions of `fold` as a core without I/O, to see what it would cost for the whole node.
//!
//! Each `await` in `fold` becomes a state, an effect and an input. The core holds no bytes, only ids.

use std::time::Duration;

use wardround_identity::{Digest, Signed, Time};
use wardround_ledger::{Admission, Batch, Ledger, Life, Round, Verdict};
use wardround_protocol::{Stage, Upload};
use wardround_secagg::inquest::Projection;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(2);

pub struct Fold {
    life: Life,
    serial: u64,
    last_accepted: Option<Digest>,
    last_batch_took: Duration,
    state: State,
}

/// What the core may read at each step.
pub struct View<'a> {
    pub ledger: &'a Ledger,
    pub now: Duration,
    pub wall_clock: Time,
    pub whole_uploads: &'a [Signed<Upload>],
    pub is_mostly_filling: bool,
    pub holds: &'a dyn Fn(&Digest) -> bool,
}

/// Each result names its batch, since the round may have ended while the work was under way.
pub enum Input {
    Woken,
    Summed(Digest),
    Projected(Digest, Vec<Projection>),
    Copied(Digest, Vec<Life>),
    Judged(Digest, Vec<Verdict>),
    Unreadable(Digest),
}

pub enum Effect {
    Sum(Batch),
    Project(Batch),
    Copy(Batch),
    Propose(Batch),
    Cancel(Digest),
    Close(Signed<Upload>, Verdict),
    WakeAt(Duration),
}

enum State {
    /// No batch begins before `pause_until`, nor before `rest_until` while most uploads are still arriving.
    Idle {
        pause_until: Duration,
        rest_until: Duration,
    },
    Making {
        batch: Batch,
        began: Duration,
    },
}

impl Fold {
    pub fn new(life: Life) -> Self {
        let state = State::Idle { pause_until: Duration::ZERO, rest_until: Duration::ZERO };
        Self { life, serial: 0, last_accepted: None, last_batch_took: Duration::ZERO, state }
    }

    pub fn step(&mut self, input: Input, view: &View) -> Vec<Effect> {
        let (batch, began) = match &mut self.state {
            &mut State::Idle { pause_until, rest_until } => {
                let until = if view.is_mostly_filling { rest_until.max(pause_until) } else { pause_until };
                return if view.now < until { vec![Effect::WakeAt(until)] } else { self.begin(view) };
            }
            State::Making { batch, began } => (batch, *began),
        };
        let (id, cursor) = (batch.id(), view.ledger.cursor());
        if (cursor.round, cursor.stage) > (batch.round, Stage::Upload) {
            self.state = State::Idle { pause_until: view.now, rest_until: view.now };
            return vec![Effect::Cancel(id), Effect::WakeAt(view.now)];
        }
        match input {
            Input::Summed(of) if of == id => return vec![Effect::Copy(batch.clone())],
            Input::Projected(of, projections) if of == id => batch.projections = projections,
            Input::Copied(of, keepers) if of == id => batch.keepers = keepers,
            Input::Judged(of, verdicts) if of == id => {
                let uploads = batch.uploads.clone();
                return self.settle(id, uploads, verdicts, began, view);
            }
            Input::Unreadable(of) if of == id => {
                let closings = batch.uploads.drain(..).map(|upload| Effect::Close(upload, Verdict::Again));
                let effects = closings.chain([Effect::Cancel(id), Effect::WakeAt(view.now)]).collect();
                self.state = State::Idle { pause_until: view.now, rest_until: view.now };
                return effects;
            }
            _ => return Vec::new(),
        }
        let is_complete = !batch.projections.is_empty() && !batch.keepers.is_empty();
        is_complete.then(|| Effect::Propose(batch.clone())).into_iter().collect()
    }

    fn begin(&mut self, view: &View) -> Vec<Effect> {
        if view.ledger.round().is_some_and(Round::awaits_seal) {
            return vec![Effect::WakeAt(view.now + RETRY_PAUSE / 4)];
        }
        let is_welcome = |upload: &_| view.ledger.admit(upload, view.wall_clock) == Ok(Admission::Welcome);
        let (uploads, others): (Vec<_>, Vec<_>) = view.whole_uploads.iter().cloned().partition(is_welcome);
        let mut effects: Vec<_> = others.into_iter().map(|it| Effect::Close(it, Verdict::Again)).collect();
        let Some(round) = uploads.first().map(|upload| upload.body.round) else { return effects };
        let parent = self.last_accepted.filter(|id| stands(id, view));
        let (maker, serial) = (self.life, self.serial);
        let batch = Batch { round, maker, serial, parent, uploads, projections: vec![], keepers: vec![] };
        self.serial += 1;
        effects.extend([Effect::Sum(batch.clone()), Effect::Project(batch.clone())]);
        self.state = State::Making { batch, began: view.now };
        effects
    }

    fn settle(
        &mut self,
        id: Digest,
        uploads: Vec<Signed<Upload>>,
        verdicts: Vec<Verdict>,
        began: Duration,
        view: &View,
    ) -> Vec<Effect> {
        if stands(&id, view) {
            self.last_accepted = Some(id);
        }
        let took = view.now - began;
        let rest = took.min(std::mem::replace(&mut self.last_batch_took, took)).min(LONGEST_REST);
        let judged = uploads.into_iter().zip(verdicts).filter(|(_, verdict)| *verdict != Verdict::Again);
        let mut effects: Vec<_> = judged.map(|(upload, verdict)| Effect::Close(upload, verdict)).collect();
        let pause_until = if effects.is_empty() { view.now + RETRY_PAUSE } else { view.now };
        self.state = State::Idle { pause_until, rest_until: view.now + rest };
        effects.push(Effect::WakeAt(pause_until));
        effects
    }
}

fn stands(id: &Digest, view: &View) -> bool {
    let is_logged = view.ledger.round().is_some_and(|round| round.batches().any(|(other, _)| other == id));
    is_logged && (view.holds)(id)
}
