//! Short-lived X.509 certificates for identity keys.
//!
//! There is no chain to build: one extension holds the root-signed memberships of the subject and, unless the root
//! itself issued the certificate, of the cluster key that did. So an issuer decides only *when* a member's
//! certificate is valid, never *who* is a member.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use rcgen::{CertificateParams, CustomExtension, DistinguishedName, DnType, Issuer, SerialNumber};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use time::OffsetDateTime;
use x509_parser::oid_registry::OID_SIG_ED25519;
use x509_parser::prelude::X509Certificate;

use crate::{Digest, FIRST_EPOCH, Membership, PublicKey, Role, Signature, Signed, SigningKey, Time, codec};

/// A well-formed certificate, which may or may not be genuine: call [`Certificate::verify`]. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct Certificate(Arc<Parsed>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadCertificate {
    #[error("it is not a wardround certificate")]
    Malformed,
    #[error("its membership was not signed by this alliance's root key")]
    ForeignMember,
    #[error("it was issued by neither this alliance's root key nor its cluster key")]
    ForeignIssuer,
    #[error("it is for another key than its membership names")]
    WrongKey,
    #[error("it outlasts its membership, or its issuer's")]
    Outlasting,
    #[error("it was issued at {0}, which is in the future; check the clocks at both ends")]
    NotYetValid(Time),
    #[error("it expired at {0}; check the clocks at both ends")]
    Expired(Time),
    #[error(
        "it is from the cluster key of key epoch {found}, which key epoch {newest} has replaced; if that lasts, tell \
         the alliance's operator"
    )]
    Retired { found: u32, newest: u32 },
}

impl Certificate {
    /// How far a verifier's clock may lag the issuer's. Expiry gets no such allowance.
    pub const CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);

    pub(crate) const USUAL_LIFETIME: Duration = Duration::from_secs(24 * 3600);

    pub fn from_der(der: &[u8]) -> Result<Self, BadCertificate> {
        Parsed::new(der).map(|parsed| Self(Arc::new(parsed))).ok_or(BadCertificate::Malformed)
    }

    pub fn der(&self) -> &[u8] {
        &self.0.der
    }

    pub fn membership(&self) -> &Signed<Membership> {
        &self.0.claims.subject
    }

    /// The key epoch of the cluster key that issued this certificate. One that the root issued itself counts as of the
    /// first epoch.
    pub fn epoch(&self) -> u32 {
        self.issuer().and_then(|issuer| issuer.body.role.epoch()).unwrap_or(FIRST_EPOCH)
    }

    pub fn issued_at(&self) -> Time {
        self.0.claims.issued_at
    }

    pub fn not_after(&self) -> Time {
        self.0.claims.not_after
    }

    pub fn lifetime(&self) -> Duration {
        self.not_after().since(self.issued_at())
    }

    /// Checks that the certificate is genuine under `root`, whatever the time.
    pub fn verify(&self, root: &PublicKey) -> Result<&Membership, BadCertificate> {
        let Parsed { claims, key, signed_part, signature, .. } = &*self.0;
        let member = claims.subject.verify(root).map_err(|_| BadCertificate::ForeignMember)?;
        let issuer = match &claims.issuer {
            None => root,
            Some(cluster) => match cluster.verify(root) {
                Ok(Membership { role: Role::Cluster { .. }, key, .. }) => key,
                _ => return Err(BadCertificate::ForeignIssuer),
            },
        };
        issuer.verify_bytes(signed_part, signature).map_err(|_| BadCertificate::ForeignIssuer)?;
        if *key != member.key {
            return Err(BadCertificate::WrongKey);
        }
        if claims.not_after > claims.latest_end() {
            return Err(BadCertificate::Outlasting);
        }
        Ok(member)
    }

    pub fn check_time(&self, now: Time) -> Result<(), BadCertificate> {
        if now + Self::CLOCK_SKEW < self.issued_at() {
            Err(BadCertificate::NotYetValid(self.issued_at()))
        } else if now > self.not_after() {
            Err(BadCertificate::Expired(self.not_after()))
        } else {
            Ok(())
        }
    }

    /// `issuer` is the signer's membership, or none for the root.
    pub(crate) fn issue(
        signer: &SigningKey,
        issuer: Option<&Signed<Membership>>,
        subject: &Signed<Membership>,
        now: Time,
        lifetime: Duration,
    ) -> Self {
        let mut claims = Claims {
            subject: subject.clone(),
            issuer: issuer.cloned(),
            issued_at: now,
            not_after: now + lifetime,
        };
        claims.not_after = claims.not_after.min(claims.latest_end());
        claims.sign(&subject.body.key, signer)
    }

    pub(crate) fn issuer(&self) -> Option<&Signed<Membership>> {
        self.0.claims.issuer.as_ref()
    }

    /// Whether a renewal could end later than this certificate does.
    pub(crate) fn can_be_extended(&self) -> bool {
        self.not_after() < self.0.claims.latest_end()
    }

    pub(crate) fn to_pem(&self) -> String {
        pem::encode(&pem::Pem::new("CERTIFICATE", self.der()))
    }

    pub(crate) fn from_pem(text: &str) -> Result<Self, BadCertificate> {
        Self::from_der(pem::parse(text).map_err(|_| BadCertificate::Malformed)?.contents())
    }
}

impl fmt::Debug for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Certificate({} until {})", self.membership().body.name, self.not_after())
    }
}

impl Serialize for Certificate {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.serialize_str(&self.to_pem()) } else { to.serialize_bytes(self.der()) }
    }
}

impl<'de> Deserialize<'de> for Certificate {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let parsed = if from.is_human_readable() {
            Self::from_pem(&String::deserialize(from)?)
        } else {
            Self::from_der(&Vec::deserialize(from)?)
        };
        parsed.map_err(D::Error::custom)
    }
}

/// The identifier of our extension. It is under the arc that ITU-T X.667 leaves free of registration.
const CLAIMS_OID: &[u64] = &[2, 25, 0x7761_7264_726f_756e, 1];
/// The start of a DER sequence whose length takes two bytes.
const LONG_SEQUENCE: &[u8] = b"\x30\x82";
/// The identifier of Ed25519 (RFC 8410), and the start of a bit string of 64 bytes.
const BEFORE_SIGNATURE: &[u8] = b"\x30\x05\x06\x03\x2b\x65\x70\x03\x41\x00";

#[derive(PartialEq, Eq)]
struct Parsed {
    der: Vec<u8>,
    claims: Claims,
    key: PublicKey,
    signed_part: Vec<u8>,
    signature: Signature,
}

/// The extension. Its times count; X.509's own, in whole seconds, repeat them for standard tools.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Claims {
    subject: Signed<Membership>,
    issuer: Option<Signed<Membership>>,
    issued_at: Time,
    not_after: Time,
}

impl Parsed {
    fn new(der: &[u8]) -> Option<Self> {
        let ([], X509Certificate { tbs_certificate: fields, signature_value, .. }) =
            x509_parser::parse_x509_certificate(der).ok()?
        else {
            return None;
        };
        let oid = x509_parser::der_parser::Oid::from(CLAIMS_OID).ok()?;
        let subject = Some(&fields.subject_pki).filter(|key| key.algorithm.algorithm == OID_SIG_ED25519)?;
        let signature = <[u8; 64]>::try_from(signature_value.as_ref()).ok()?;
        // The signature does not cover the bytes around the fields, so only one spelling of them is accepted.
        let length = u16::try_from(der.len() - 4).ok()?.to_be_bytes();
        if der != [LONG_SEQUENCE, &length, fields.as_ref(), BEFORE_SIGNATURE, &signature].concat() {
            return None;
        }
        Some(Self {
            der: der.to_vec(),
            claims: codec::decode(fields.get_extension_unique(&oid).ok()??.value).ok()?,
            key: <[u8; 32]>::try_from(subject.subject_public_key.as_ref()).ok()?.into(),
            signed_part: fields.as_ref().to_vec(),
            signature: signature.into(),
        })
    }
}

impl Claims {
    fn latest_end(&self) -> Time {
        self.issuer.iter().map(|issuer| issuer.body.not_after).fold(self.subject.body.not_after, Time::min)
    }

    fn sign(&self, key: &PublicKey, signer: &SigningKey) -> Certificate {
        let encoded = codec::encode(self);
        let mut fields = named(self.subject.body.name.as_str());
        fields.serial_number = Some(SerialNumber::from_slice(&Digest::of(&encoded).as_bytes()[..16]));
        fields.not_before = calendar(self.issued_at - Certificate::CLOCK_SKEW);
        fields.not_after = calendar(self.not_after);
        fields.custom_extensions.push(CustomExtension::from_oid_content(CLAIMS_OID, encoded));
        let issuer_name = self.issuer.as_ref().map_or("root", |issuer| issuer.body.name.as_str());
        let issuer = Issuer::new(named(issuer_name), X509Signer { key: signer, public: signer.public() });
        let made =
            fields.signed_by(&X509Key(key), &issuer).expect("names and times are within X.509's limits");
        Certificate::from_der(made.der()).expect("a certificate just made is well-formed")
    }
}

fn named(name: &str) -> CertificateParams {
    let mut fields = CertificateParams::default();
    fields.distinguished_name = DistinguishedName::new();
    fields.distinguished_name.push(DnType::CommonName, name);
    fields
}

fn calendar(time: Time) -> OffsetDateTime {
    OffsetDateTime::UNIX_EPOCH + Duration::from_secs(time.min(Time::END_OF_CALENDAR).0 / 1000)
}

struct X509Key<'a>(&'a PublicKey);

impl rcgen::PublicKeyData for X509Key<'_> {
    fn der_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

struct X509Signer<'a> {
    key: &'a SigningKey,
    public: PublicKey,
}

impl rcgen::PublicKeyData for X509Signer<'_> {
    fn der_bytes(&self) -> &[u8] {
        self.public.as_bytes()
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl rcgen::SigningKey for X509Signer<'_> {
    fn sign(&self, bytes: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(self.key.sign_bytes(bytes).as_bytes().to_vec())
    }
}

#[cfg(test)]
mod tests;
