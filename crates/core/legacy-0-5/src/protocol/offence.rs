//! What shuts a site out of a study: its own signed words, which anyone can check with the root key alone.

use crate::secagg::Culprit;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use wardround_identity::{Membership, PublicKey, Signed, codec};

use crate::protocol::{
    Answer, Charter, Context, Dealing, FalseEdge, Grievance, Question, Trailer, WrongSecret, WrongShare,
};

/// A charge against one site, with all that is needed to check it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conviction {
    pub round: u64,
    /// Names the site, and the key with which it signed.
    pub membership: Signed<Membership>,
    pub offence: Offence,
}

/// The evidence on which a site is convicted. No site that follows the protocol signs any of these, whatever the
/// coordinator and other sites tell it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Offence {
    /// A dealing whose mask key the site has not shown to be its own.
    UnownedKey(Packed<Signed<Dealing>>),
    /// An upload's proof that does not hold.
    FalseProof(Packed<Trailer>),
    /// An answer to an inquest that does not prove what it says.
    FalseAnswer(Packed<Signed<Answer>>),
    /// A commitment to a mask that is not that of the mask.
    FalseEdge(Packed<FalseEdge>),
    /// A holder released a share that was not dealt to it.
    WrongShare(Packed<WrongShare>),
    /// A dealer's shares are not of its secret.
    WrongSecret(Packed<WrongSecret>),
    /// A dealer made a ciphertext that its holder cannot open.
    UnreadableShares(Packed<Grievance>),
    /// A holder complained of a ciphertext, and did not show it to be unreadable.
    FalseComplaint(Packed<Grievance>),
}

/// Evidence that is the hexadecimal of its canonical encoding in JSON, so that an audit line stays legible.
#[derive(Clone, Debug, PartialEq)]
pub struct Packed<T>(pub Box<T>);

impl Conviction {
    /// The most bytes of evidence. An audit line spells each as two digits, and needs a little room for its other fields.
    pub const MAX_EVIDENCE_BYTES: usize = (8 << 20) - (64 << 10);

    /// Whether the evidence shows that this site committed the offence, in this round of this study.
    pub fn is_proved(&self, root: &PublicKey, charter: &Charter) -> bool {
        let Ok(accused) = self.membership.verify(root) else { return false };
        let is_here =
            |question: &Question| (question.study, question.round) == (charter.digest(), self.round);
        let is_this_round =
            |context: &Context| (context.study, context.round) == (charter.digest(), self.round);
        let has_dealt = |dealing| self.dealing_of(accused, dealing, charter).is_some();
        match &self.offence {
            Offence::FalseProof(Packed(trailer)) => {
                let signed = &trailer.signed.body;
                (signed.study, signed.round, &signed.site) == (charter.digest(), self.round, &accused.name)
                    && trailer.is_signed_by(&accused.key)
                    && trailer.verify().is_err()
            }
            Offence::FalseAnswer(Packed(answer)) => {
                answer.verify(&accused.key).is_ok_and(|answer| is_here(&answer.question) && answer.is_false())
            }
            Offence::FalseEdge(Packed(edge)) => {
                edge.edges.verify(&accused.key).is_ok_and(|edges| is_here(&edges.question)) && edge.is_shown()
            }
            Offence::WrongShare(Packed(wrong)) => {
                is_this_round(&wrong.exhibit.context) && wrong.convicts(accused)
            }
            Offence::WrongSecret(Packed(wrong)) => has_dealt(&wrong.dealing) && wrong.is_shown(),
            Offence::UnreadableShares(Packed(grievance)) => {
                has_dealt(grievance.exhibit.dealing()) && grievance.culprit() == Some(Culprit::Dealer)
            }
            Offence::FalseComplaint(Packed(grievance)) => {
                is_this_round(&grievance.exhibit.context)
                    && grievance.complaint.verify(&accused.key).is_ok()
                    && grievance.culprit() == Some(Culprit::Holder)
            }
            Offence::UnownedKey(Packed(dealing)) => {
                self.dealing_of(accused, dealing, charter).is_some_and(|dealing| !dealing.owns_mask_key())
            }
        }
    }

    /// The dealing, if `site` signed it for this round of this study.
    fn dealing_of<'a>(
        &self,
        site: &Membership,
        dealing: &'a Signed<Dealing>,
        charter: &Charter,
    ) -> Option<&'a Dealing> {
        let dealing = dealing.verify(&site.key).ok()?;
        (dealing.is_by(site) && (dealing.study, dealing.round) == (charter.digest(), self.round))
            .then_some(dealing)
    }
}

impl<T> From<T> for Packed<T> {
    fn from(evidence: T) -> Self {
        Self(Box::new(evidence))
    }
}

impl<T: Serialize> Serialize for Packed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&hex::encode(codec::encode(&self.0)))
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de, T: Serialize + DeserializeOwned> Deserialize<'de> for Packed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Box::deserialize(deserializer).map(Self);
        }
        let bytes = hex::decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
        codec::decode(&bytes).map(Self).map_err(D::Error::custom)
    }
}
