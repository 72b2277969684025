//! How a charter holds the risks that it accepts. `risks.rs` explains their place in its bytes.

use std::collections::BTreeSet;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::protocol::risks::{HAS_RISKS, LONGEST_DEADLINE_S};
use crate::protocol::{Charter, ModelUse, Risk};

impl Charter {
    pub fn accepts(&self, risk: Risk) -> bool {
        self.accepted_risks.contains(&risk)
    }

    /// What decides whether this study may train on the same model as another.
    pub fn model_use(&self) -> ModelUse {
        ModelUse {
            trains: self.trains(),
            has_noise: self.privacy.is_some(),
            accepts_sharing: self.accepts(Risk::SameModel),
        }
    }
}

impl Serialize for Charter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() || self.accepted_risks.is_empty() {
            return Charter::serialize(self, serializer);
        }
        let bits = self.accepted_risks.iter().fold(HAS_RISKS, |bits, risk| bits | risk.bit());
        let answer_deadline_s = bits | self.answer_deadline_s.min(LONGEST_DEADLINE_S);
        Charter::serialize(
            &Self { answer_deadline_s, accepted_risks: BTreeSet::new(), ..self.clone() },
            serializer,
        )
    }
}

impl<'de> Deserialize<'de> for Charter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let is_text = deserializer.is_human_readable();
        let mut charter = Charter::deserialize(deserializer)?;
        let stored = charter.answer_deadline_s;
        if !is_text && stored & HAS_RISKS != 0 {
            charter.accepted_risks = Risk::ALL.into_iter().filter(|risk| stored & risk.bit() != 0).collect();
            charter.answer_deadline_s =
                charter.accepted_risks.iter().fold(stored, |rest, risk| rest ^ risk.bit());
            charter.answer_deadline_s ^= if charter.accepted_risks.is_empty() { 0 } else { HAS_RISKS };
        }
        // Otherwise a text could hide a risk from the hospital that reads it, and still have the signed bytes.
        let longest = if charter.accepted_risks.is_empty() { HAS_RISKS - 1 } else { LONGEST_DEADLINE_S };
        if charter.answer_deadline_s > longest {
            return Err(D::Error::custom(
                "the charter's answer_deadline_s is out of range, or holds an unknown risk",
            ));
        }
        Ok(charter)
    }
}
