//! TLS 1.3 between members. Sessions are never resumed: a resumed session would carry the certificate of the first.

use std::sync::{Arc, LazyLock};

use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SigningKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureScheme,
};
use wardround_identity::{Certificate, Kit, Membership, Role};

use crate::lanes::Lane;

/// Which of the alliance's nodes a client will talk to.
#[derive(Clone, Debug)]
pub enum Target {
    AnyNode,
    Node(u64),
    Lane(Lane),
}

impl Target {
    /// Connections of an earlier key epoch lead to a node that is no longer wanted.
    pub fn epoch(&self) -> u64 {
        if let Self::Lane(lane) = self { lane.epoch() } else { 0 }
    }
}

pub fn server_config(kit: &Kit) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .with_client_cert_verifier(Arc::new(AnyKeyHolder))
        .with_cert_resolver(Arc::new(CurrentCertificate { kit: kit.clone(), key: tls_key(&kit.key) }));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.ignore_client_order = true;
    config
}

pub fn client_config(kit: &Kit, certificate: &Certificate, target: Target, epoch: u64) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(NodeOfAlliance { kit: kit.clone(), target, epoch }))
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(certified(
            certificate,
            tls_key(&kit.key),
        ))));
    config.resumption = Resumption::disabled();
    config
}

/// AES-128-GCM first, since it is the fastest on servers. The only key exchange is the hybrid post-quantum one, so that
/// traffic recorded today cannot be read later with a quantum computer.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    Arc::new(CryptoProvider {
        cipher_suites,
        kx_groups: vec![kx_group::X25519MLKEM768],
        ..aws_lc_rs::default_provider()
    })
});

pub fn tls_key(key: &wardround_identity::SigningKey) -> Arc<dyn SigningKey> {
    let der = PrivateKeyDer::Pkcs8(key.to_pkcs8().to_vec().into());
    PROVIDER.key_provider.load_private_key(der).expect("the provider reads Ed25519 keys")
}

fn certified(certificate: &Certificate, key: Arc<dyn SigningKey>) -> CertifiedKey {
    CertifiedKey::new(vec![certificate.der().to_vec().into()], key)
}

/// Checks that the peer holds its certificate's key, read by the same parser that reads the membership.
fn holds_key(
    message: &[u8],
    certificate: &CertificateDer,
    signature: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let (_, parsed) =
        x509_parser::parse_x509_certificate(certificate).map_err(|_| CertificateError::BadEncoding)?;
    let algorithms = &PROVIDER.signature_verification_algorithms;
    verify_tls13_signature_with_raw_key(message, &parsed.public_key().raw.into(), signature, algorithms)
}

#[derive(Debug)]
struct CurrentCertificate {
    kit: Kit,
    key: Arc<dyn SigningKey>,
}

impl ResolvesServerCert for CurrentCertificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(Arc::new(certified(&self.kit.certificate(), self.key.clone())))
    }
}

/// Lets every client finish the handshake, because a refusal can be audited and explained only on a request.
#[derive(Debug)]
struct AnyKeyHolder;

impl ClientCertVerifier for AnyKeyHolder {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        holds_key(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}

/// Host names prove nothing here, so nodes can move, or sit behind a load balancer, without new certificates.
#[derive(Debug)]
pub struct NodeOfAlliance {
    pub kit: Kit,
    pub target: Target,
    pub epoch: u64,
}

impl NodeOfAlliance {
    pub fn check(&self, der: &[u8]) -> Result<(), Box<dyn std::error::Error>> {
        let certificate = Certificate::from_der(der)?;
        let &Membership { role, not_after, .. } = certificate.verify(&self.kit.root)?;
        if self.kit.cluster.is_none() {
            certificate.check_time(self.kit.clock.now())?;
        } else if not_after < self.kit.clock.earliest() {
            // Nodes issue their own certificates, so between them only the root's date counts.
            return Err(format!("its membership ended at {not_after}; check the clocks at both ends").into());
        }
        if matches!(role, Role::Node { .. }) {
            self.kit.check_epoch(&certificate)?;
        }
        match (role, &self.target) {
            (Role::Node { .. }, Target::AnyNode) => Ok(()),
            (Role::Node { id }, Target::Node(expected)) if id == *expected => Ok(()),
            (Role::Node { id }, Target::Lane(lane)) if lane.admits(id, self.epoch) => Ok(()),
            (Role::Node { id }, Target::Lane(_)) => {
                Err(format!("node {id} is not the one that was wanted").into())
            }
            _ => Err(format!("it has the role {role}; check the addresses in the kit's cluster.toml").into()),
        }
    }
}

impl ServerCertVerifier for NodeOfAlliance {
    fn verify_server_cert(
        &self,
        der: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(der)
            .map_err(|why| Error::General(format!("the server's certificate is refused: {why}")))?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        holds_key(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use axum::{Extension, Json, Router};
    use wardround_identity::{Caller, Root, Terms};

    use super::*;
    use crate::{Limits, listen, serve};

    #[tokio::test]
    async fn a_certificate_that_the_server_remembers_helps_nobody_without_its_key_anywhere_in_a_chain() {
        let (root, terms) = (Root::generate(vec![]), Terms::default());
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        let router = Router::new().route("/", get(async |Extension(who): Extension<Caller>| Json(who)));
        tokio::spawn(serve(listener, &root.node_kit(1, &terms), router, Limits::default()));
        let [victim, member] = [2, 3].map(|id| root.node_kit(id, &terms));
        let stranger = Root::generate(vec![]).node_kit(2, &terms);

        let who = async |holder: &Kit, chain: &[&Kit]| {
            let chain = chain.iter().map(|kit| kit.certificate().der().to_vec().into()).collect();
            let mut config = client_config(&victim, &victim.certificate(), Target::AnyNode, 0);
            config.client_auth_cert_resolver =
                Arc::new(SingleCertAndKey::from(CertifiedKey::new(chain, tls_key(&holder.key))));
            let http = reqwest::Client::builder().tls_backend_preconfigured(config).no_proxy().build();
            http.unwrap().get(&url).send().await.ok()?.json::<Caller>().await.ok()
        };
        assert_eq!(who(&victim, &[&victim]).await, Some(Caller::Member(victim.certificate())));
        for (thief, itself) in
            [(&member, Caller::Member(member.certificate())), (&stranger, Caller::Stranger)]
        {
            assert_eq!(who(thief, &[&victim]).await, None);
            assert_eq!(who(thief, &[&victim, thief]).await, None);
            assert_eq!(who(thief, &[thief, &victim]).await, Some(itself));
        }
    }
}
