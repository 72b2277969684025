//! Evidence about shares. Each piece hangs from a signature by the accused, through Merkle proofs that leave no choice
//! of ciphertext, so a coordinator that lies to an honest site gains nothing to show against it.

use std::borrow::Cow;

use crate::secagg::{
    Culprit, Dealer, Delivery, Disclosure, HolderIndex, RingIndex, Secret, Share, ShareKey, SideKey,
    wrong_dealers,
};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, PublicKey, Signed, Statement};

use crate::protocol::{Context, Dealing, LockedRelease, Placed, Release};

/// A holder's word that the ciphertext which the dealer at `ring_index` made for it does not open.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Complaint {
    pub study: Digest,
    pub round: u64,
    pub context: Digest,
    pub holder_index: HolderIndex,
    pub ring_index: RingIndex,
    /// Lets anyone try the ciphertext. `None` if the dealer's ephemeral key may be another's.
    pub disclosure: Option<Disclosure>,
}

/// One ciphertext, traced from a round's context.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exhibit {
    pub context: Context,
    pub dealer: Placed,
    pub holder: ShareKey,
    pub delivery: Delivery,
}

/// A holder's signed shares, with all that is needed to read them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Released {
    Plain(Signed<Release>),
    Locked(Signed<LockedRelease>, SideKey),
}

/// A release with a share that its dealer never dealt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WrongShare {
    pub release: Released,
    pub exhibit: Exhibit,
}

/// A complaint, with the ciphertext that it is about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grievance {
    pub complaint: Signed<Complaint>,
    pub exhibit: Exhibit,
}

/// A threshold of shares that their dealer committed to, and that do not give its secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WrongSecret {
    pub dealing: Signed<Dealing>,
    pub secret: Secret,
    pub shares: Vec<DealtShare>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DealtShare {
    pub holder_index: HolderIndex,
    pub share: Share,
    pub holder: ShareKey,
    pub delivery: Delivery,
}

impl Exhibit {
    pub fn dealing(&self) -> &Signed<Dealing> {
        &self.dealer.member.dealing
    }

    /// Whether a holder that took this holder index in this context can have accepted no other ciphertext from this dealer.
    fn is_traced(&self, context: Digest, holder_index: HolderIndex) -> bool {
        self.context.digest() == context
            && self.dealer.is_in(&self.context.cohort, self.context.ring.size())
            && self.dealing().body.terms.delivers(holder_index, &self.holder, &self.delivery)
    }
}

impl Released {
    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        match self {
            Self::Plain(release) => release.verify(key).is_ok(),
            Self::Locked(release, _) => release.verify(key).is_ok(),
        }
    }

    /// The shares, unless they do not unlock. It checks no signature.
    pub fn read(&self) -> Option<Cow<'_, Release>> {
        match self {
            Self::Plain(release) => Some(Cow::Borrowed(&release.body)),
            Self::Locked(release, key) => release.body.unlock(key).map(Cow::Owned),
        }
    }
}

impl WrongShare {
    /// Whether this holder signed the release, and the share in it is not the one that was dealt.
    pub fn convicts(&self, holder: &Membership) -> bool {
        let (Some(release), exhibit) = (self.release.read(), &self.exhibit) else { return false };
        let Some(Some(share)) = release.shares.get(exhibit.dealer.ring_index) else { return false };
        let binding = exhibit.dealing().body.binding();
        self.release.is_signed_by(&holder.key)
            && exhibit.is_traced(release.context, release.holder_index)
            && !exhibit.delivery.ciphertext.commits_to(
                binding.as_bytes(),
                release.holder_index,
                release.secret,
                share,
            )
    }
}

impl Grievance {
    /// `None` if the exhibit is not the ciphertext that the complaint is about. It checks no signature.
    pub fn culprit(&self) -> Option<Culprit> {
        let (Complaint { context, holder_index, ring_index, disclosure, .. }, exhibit) =
            (&self.complaint.body, &self.exhibit);
        let (dealing, ciphertext) = (&exhibit.dealing().body, &exhibit.delivery.ciphertext);
        (exhibit.dealer.ring_index == *ring_index && exhibit.is_traced(*context, *holder_index)).then(|| {
            dealing.terms.judge(
                dealing.binding().as_bytes(),
                *holder_index,
                &exhibit.holder,
                ciphertext,
                disclosure.as_ref(),
            )
        })
    }
}

impl WrongSecret {
    /// Whether the evidence shows what it claims. It does not check the dealing's signature.
    pub fn is_shown(&self) -> bool {
        let Dealing { mask_key, terms, .. } = self.dealing.body;
        let binding = *self.dealing.body.binding().as_bytes();
        let was_dealt = |DealtShare { holder_index, share, holder, delivery }: &DealtShare| {
            terms.delivers(*holder_index, holder, delivery)
                && delivery.ciphertext.commits_to(&binding, *holder_index, self.secret, share)
        };
        let shares = self.shares.iter().map(|dealt| (dealt.holder_index, dealt.share.clone())).collect();
        let dealer = Dealer { mask_key, terms, binding, counted: self.secret != Secret::MaskKey, shares };
        self.shares.iter().all(was_dealt)
            && !wrong_dealers(terms.threshold(), self.secret.pass(None), None, &vec![dealer].into())
                .is_empty()
    }
}

impl Statement for Complaint {
    const DOMAIN: &'static str = "wardround complaint v1";
}
