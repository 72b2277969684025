//! The operator starts the study, meddles during the storm, and ends its own pauses. It never helps the study on.

use wardround_ledger::{Command, Life};
use wardround_protocol::Operation;

use crate::env::{Env, Ms};
use crate::network::{Packet, Party};

const LOOKS_EVERY: Ms = 2_000;

impl Env {
    /// `lives` have the first model on their disks.
    pub fn start_study(&mut self, lives: Vec<Life>) {
        let (cast, by) = (&self.cast, self.cast.operator.clone());
        let memberships = cast.hospitals.iter().map(|hospital| hospital.membership.clone()).collect();
        let mut commands: Vec<_> = lives.iter().map(|&life| Command::Join { life, replaces: None }).collect();
        commands.push(Command::Operate { id: 0, by: by.clone(), operation: Operation::Enrol(memberships) });
        commands.push(Command::StartStudy {
            by,
            charter: cast.charter.clone(),
            settings: cast.settings.clone(),
            bytes: cast.first_model.bytes().len() as u64,
            keepers: lives,
        });
        commands.into_iter().for_each(|command| self.commit_at_once(command));
    }

    pub fn commit_at_once(&mut self, command: Command) {
        let proposal = self.proposal(Party::Operator, command);
        self.commit(proposal);
    }

    pub fn operate(&mut self, operation: Operation) {
        let command = Command::Operate { id: self.fresh_id(), by: self.cast.operator.clone(), operation };
        let proposal = self.proposal(Party::Operator, command);
        self.send(Packet::Proposal { from: Party::Operator, proposal });
    }

    pub fn end_own_pause(&mut self) {
        if self.now.is_multiple_of(LOOKS_EVERY) && self.log.ledger.study().is_some_and(|study| study.paused())
        {
            self.operate(Operation::Resume);
        }
    }
}
